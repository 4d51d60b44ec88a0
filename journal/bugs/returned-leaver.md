# Leavers ignored a leaver that had returned

**Found by** a second reader of the custody checker, which exempted such a node for good. With a bounded exemption, four simulated founders
left no copy of the old epochs on a node that had announced its departure with them, and had then restarted and stayed.

**Cause.** A leaver never asked another leaver again, and a restart sends no custody message.

**Fix.** A leaver with fewer than 22 holders asks the other registered leavers every eight epochs. The checker counts a returned node after 12 epochs.

A tester of this fix saw a leaver return in the middle of a round. The epochs that one holder had reported by then were never offered to the second.
A round that began with fewer than two holders now starts again when that number rises.

**Cost.** Up to eight empty queries per epoch while leavers wait.

**Tests.** `test_waiting_leavers_hand_over_to_a_leaver_that_restarts_and_stays` in `tests/sync/test_handover.py`, with and without the queries,
and the next test there.
