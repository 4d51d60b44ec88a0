# `loom invite` issued lines that could not work

**Found by** an independent tester: lines with only the old address of a sole founder that had moved, lines whose `--genesis-url` gave 404, and lines for a finished run, which `loom doctor` passed.

**Cause.** A node reported only addresses that a peer had tested. Nothing fetched the URL, and nothing read `is_finished`.

**Fix.** The advertised address of a public node follows the tested ones. The URL may name a `.json` file, and is fetched once; a wrong answer is an error. `invite` and `admit` refuse a
finished run, and peers tell the doctor of it.

**Cost.** An offline machine can check neither the URL nor, without `--source`, the current epoch. Both give a warning, because the admission key belongs on such a machine.

**Tests.** `tests/cli/recruiting/test_usable_invitations.py`.
