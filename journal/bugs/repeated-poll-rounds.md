# Polls filled the window after a pause

**Found by** a developer, who itemized the windows of `outage` seeds 15 and 22 that exceeded the cap (simulated).

**Cause.** After a pause, a third of the registry must confirm the tip. If no peer had recent evidence, each useless reply released
another poll, so every node sent six whole rounds: 12 kB of polls and replies, and as much inbound.

**Fix.** In a repeated round, only a useful reply releases more polls. The worst nodes of those seeds then sent 5 kB.

**Test.** `test_failing_views_with_a_full_size_payload_stay_under_the_traffic_cap` in `tests/consensus/test_liveness.py`.
