# A departure could exceed `--daily-traffic`

Found by a developer, from the code, and by an independent tester of the core, who measured 3.13 and 3.16 MB at a
limit of 3 MB. It is a regression of the fixes that make a leaver wait.

**Cause.** A node started to leave four traffic caps before its limit. A leaver now waits for the history handover, its
credit and the quorum, without a timeout, and nothing counted the traffic until the departure had ended.

**Fix.** The node counts its traffic every 20 ms of any departure, also one that a signal or `--hours` started. One
cap before the limit it stops and keeps its store. Unless a signal stopped it, it starts again at midnight.
A departure takes 10 to 13 epochs, so the reserve is now 16 caps, or half of the limit if that is less.

**Cost.** Peers see an aborted departure as a crash. The last tasks may earn no credit, epochs that only this node stores
are unavailable until it returns, and a mesh that needs its vote halts until then. A node starts to leave up to 12 caps
earlier.

**Test.** `test_unfinished_departure_stops_at_the_daily_traffic_limit` in `tests/cli/test_node_service.py`.
