# `keygen --reuse-key` dropped the name or address

Found by an independent tester of the volunteers' tools. Giving one of them reset the other.

**Cause.** The member file was built from the options alone.

**Fix.** Fields that are not given come from the key's member file. Deleting that file first removes an address.

**Test.** `test_reused_key_keeps_the_fields_that_are_not_given` in `tests/cli/test_node_service.py`.
