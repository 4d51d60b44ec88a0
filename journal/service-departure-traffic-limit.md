# A departure could exceed `--daily-traffic`

Found by a developer, from the code. It is a regression of the fixes that make a leaver wait.

**Cause.** A node starts to leave four traffic caps before its limit. A leaver now waits for the history handover, its
credit and the quorum, without a timeout, and nothing counted the traffic until the departure had ended.

**Fix.** The node counts its traffic every 20 ms of any departure, also one that a signal or `--hours` started. At the
limit it stops and keeps its store. Unless a signal stopped it, it starts again at midnight.

**Cost.** Peers see an aborted departure as a crash. The last tasks may earn no credit, epochs that only this node stores
are unavailable until it returns, and a mesh that needs its vote halts until then. The count can exceed the limit by the
traffic between two checks.

**Test.** `test_unfinished_departure_stops_at_the_daily_traffic_limit` in `tests/cli/test_node_service.py`.
