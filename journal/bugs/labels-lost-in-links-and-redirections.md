# Labels missed a linked file, and were altered in redirected CSV

**Found by** an independent tester. `loom invite` replaced a symbolic link `invitations.json`, and the encoding of a Windows redirection (emulated) turned letters into escape sequences.

**Cause.** An atomic write renames over the link. Python gives a redirected stdout the locale's encoding.

**Fix.** The link is resolved before the lock and the write. CSV is UTF-8 unless stdout is a terminal.

**Cost.** None.

**Tests.** `tests/cli/recruiting/test_usable_invitations.py`.
