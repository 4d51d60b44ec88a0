# `loom doctor` checked the run as it had started

**Found by** an independent tester of the operator's tools. The doctor passed a truncated copy of steered data, and failed a healthy
node once the peers of its invitation had left.

**Cause.** It took the data and the peers only from the genesis and the ticket.

**Fix.** It also verifies the active and the scheduled data of the node's stored state, and polls the peers of `known-mesh.json` first.
A newcomer has no state yet, so its further `--training-data` is compared with its own manifests. An undamaged copy that matches no known data
gets a warning; a first version called it intact, which another tester found.

**Test.** `tests/cli/test_doctor.py`.
