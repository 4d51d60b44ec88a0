# Options of the first start ended a node at the upgrade

**Found by** two independent testers, on real processes.

**Symptom.** A volunteer who had deleted the used invitation exited at the takeover, and so did nodes whose `--peer HOST:PORT` named a founder that had left. With two such nodes of four, the successor never started.

**Cause.** The old release executes the new one with the same command line, as a service does at each restart. The node read every option as strictly as at a first start.

**Fix.** A missing file of `--invitation`, `--ticket` or `--genesis` is a warning if the directory has stored its contents. A peer's key is also looked up among the earlier founders,
and an unusable `--peer` stops only a node that has never started. Removing the options in the old release was no choice, since 0.4.0 is already installed.

**Cost.** A mistyped path of a replacement ticket is a warning instead of an error.

**Test.** `tests/cli/test_repeated_options.py`.
