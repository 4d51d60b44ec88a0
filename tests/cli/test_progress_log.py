"""What `loom node` logs about missing credit."""

import logging

from loom_mesh.cli.node import ProgressLog


def test_missing_credit_of_an_epoch_is_logged_once(stored_chain, caplog):
    progress, first, second = ProgressLog(b""), {3: "late"}, {3: "late", 5: "absent"}
    steps = [("voting", first), ("syncing", {}), ("voting", first), ("voting", second), ("voting", first)]
    with caplog.at_level(logging.INFO, "loom_mesh"):
        for phase, refusals in [*steps, ("voting", {}), ("voting", {9: "late"}), ("voting", {10: "late"})]:
            stored_chain.status_fields = {"phase": phase, "credit_refusals": refusals}
            progress.log_status(stored_chain.get_status())
    lines = [line.removeprefix("no credit for epoch ") for line in caplog.messages if line.startswith("no credit")]
    assert lines == ["3: late", "5: absent", "9: late"]
