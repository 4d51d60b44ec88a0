# The service manager killed a departing node

**Found by** a developer, from the figures: a departure takes 10 to 13 epochs, and the systemd unit and the container command allowed
300 s. With epochs above about 25 s, every stop was a crash, without the handover of old epochs. It was not shown under systemd or Docker.

**Fix.** Neither sets a timeout. A larger constant would only move the limit, since an epoch can take any time.

**Cost.** `systemctl stop` blocks until the node has left. A second signal ends the wait. Installed units must be copied again.

**Test.** `tests/cli/test_node_service.py::test_service_managers_do_not_kill_a_departing_node`.
