# A nearly full voter refused the part that its vote needed

**Found by** `test_failing_views_with_a_payload_of_12_kb_stay_under_the_traffic_cap`, seed 23. All figures are simulated, with 32 nodes.

**Symptom.** After a partition had healed, one epoch took 133 s, and 13 windows exceeded the cap with up to 106 kB. The code before the work on speed failed likewise in three of four runs with slightly other delays.

**Cause.** Ten nodes were catching up, so the quorum needed all 22 others. One of those had uploaded 36 kB, and revoked the credit for parts at 57 kB while it still lacked some. It could never vote,
and three views filled all windows until their renewal.

**Fix.** In a mesh of under 128 nodes, a node that lacks parts for its vote in an overdue view 0 keeps their credit, and may spend on them, up to the level of relayed certificates.

**Cost.** Such a window has less room for failed views, since uploads and operations also continue meanwhile.

**What failed.** Doing that only once a later leader had proposed came too late: the other windows were full by then.

**How sure this is.** The fix also changes earlier epochs of that seed, so the passing test is partly a new draw. We ran no further seeds, and no independent tester has seen it. Serving the ten still takes up to 20 kB of a voter's window.

**Test.** That one, and `test_nearly_full_window_takes_parts_only_for_an_overdue_vote`.
