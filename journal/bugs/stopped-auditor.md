# A stopped node stayed an auditor in a registry of four

**Found by** a review of the code. In the simulator, a run of ten epochs with one stopped auditor had not finished after 600 s.

**Cause.** Only a removal from the registry replaced an auditor, and the smallest registry removes nobody. The case waited for its
deadline, and could draw the same node again until it was dropped with a false alarm.

**Fix (protocol 2).** A node with twelve misses is replaced like a removed one, and is not drawn.

**Cost.** If it was one of two outsiders, the other one decides alone, as in a new draw.

**Tests.** The two on the smallest registry in `tests/node/test_core_audits.py`.
