# An invitation listed no peer

**Found by** an independent tester of the operator's tools.

**Symptom.** With the URL of an outbound-only node as the source and the founders gone, the volunteer waited forever.

**Cause.** An empty peer list was accepted.

**Fix.** `invite` and `admit` fail, and name the sources that know peers. That also refused the directory of a node that
had just joined and had not stored its address book, so they read `known-mesh.json` too.

**Cost.** None.

**Test.** `tests/cli/test_migrate.py`.
