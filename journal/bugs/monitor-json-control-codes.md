# `status --json` printed control codes

Found by an independent tester of the clients. A name's C1 codes reached the terminal.

**Cause.** The encoder escapes only C0 codes.

**Fix.** The output is ASCII JSON.

**Test.** `test_json_status_escapes_control_codes` in `tests/cli/test_node_service.py`.
