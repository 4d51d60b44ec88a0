# The third leader overtook the second when some nodes lacked a body

**Found by** `tests/consensus/test_unspread_bodies.py`, after a change of the run id had redrawn its seed.

**Symptom.** If half of 12 nodes could not rebuild the first body, 5 of 16 seeds ended in view 2, although the second leader was honest (simulated).

**Cause.** A node without the body leaves view 0 early, so that a withholding leader costs little. It then timed view 1 from that moment. A second leader that had voted stayed in view 0 for twice as long.

**Fix.** Until view 1 has a proposal, such a node times it from the end of a whole view 0. One of the 16 seeds still ends in view 2.

**Cost.** A silent leader after a withholding one costs that whole view too.

**Test.** The same one.

**Again.** Faster operations redrew that test's timing. Each node measures its own phases, and the second leader's view 0 lasted 12 s where another node's lasted 6. The wait now covers 1.5 whole views.
Of 24 seeds, 2 end in view 2 instead of 5 (simulated).
