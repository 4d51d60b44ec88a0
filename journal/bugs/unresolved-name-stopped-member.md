# A name that did not resolve yet stopped a member

**Found by** an independent tester, on real processes.

**Symptom.** Early in a boot, `--peer KEY@NAME:PORT` ended a member that knew other peers.

**Cause.** The argument parser and the start each resolved the name, and failed on an error.

**Fix.** A node that has started before omits such a peer until its periodic lookup succeeds. An advertised name falls back to its latest address.

**Cost.** The name is tried again only every minute.

**Test.** `tests/cli/test_repeated_options.py`.
