"""The scenario and the live progress of `loom demo`."""

import contextlib
import sys

from loom_mesh.api.http_client import DEFAULT_TIMEOUT_SECONDS, ApiError, stream_response
from loom_mesh.chain.config import MeshConfig
from loom_mesh.testbed.cluster.launcher import Launcher
from loom_mesh.testbed.scenario import Fault, HostileConfig, NetworkConfig, Scenario

GROUP_SIZE = 4  # With a threshold of two, a group survives the forger and the crash.
MIN_NODE_COUNT = 2 * GROUP_SIZE
MIN_DEFAULT_GROUP_COUNT = 3
MAX_DEFAULT_GROUP_COUNT = 6
MAX_TIME_COMPRESSION = 6


def create_demo_scenario(core_count: int, node_count: int | None, duration_epochs: int) -> Scenario:
    if node_count is None:
        node_count = GROUP_SIZE * min(MAX_DEFAULT_GROUP_COUNT, max(MIN_DEFAULT_GROUP_COUNT, core_count // 2))
    if node_count < MIN_NODE_COUNT or duration_epochs < 1:
        raise ValueError(f"{node_count=} must be at least {MIN_NODE_COUNT}, and {duration_epochs=} at least 1")
    return Scenario(
        name="demo",
        node_count=node_count,
        seed=1,
        duration_epochs=duration_epochs,
        time_compression=min(MAX_TIME_COMPRESSION, max(1, 20 * core_count // node_count)),
        mesh=MeshConfig(
            group_count=min(node_count // GROUP_SIZE, 16),
            max_direct_group_count=1,
            max_hostile_fraction=0.999 / node_count,  # One node, rounded up.
        ),
        network=NetworkConfig(mode="process"),  # A browser could not reach a dashboard in a network namespace.
        hostile=HostileConfig(share=1 / node_count, behaviors=("forge",), replenish=False),
        faults=(Fault("kill_leader", at_epoch=duration_epochs // 2, duration_seconds=5),),
    )


class DemoProgress:
    def __init__(self) -> None:
        self._logged_lines: set[str] = set()

    def log_epoch(self, launcher: Launcher) -> None:
        state, learner, suffix = launcher.observer.state, launcher.image.learner, ""
        lines = [f"{state.accounts[node_id].identity.name} is banned" for node_id in state.banned]
        node = max(launcher.supervisor.list_honest_nodes(), key=lambda node: node.finalized_epoch)
        with contextlib.suppress(ApiError), launcher.observer.connect_node(node) as url:
            if not self._logged_lines:
                lines.append(f"dashboard of {node.name}: {url}/")
            chunks = stream_response(
                url, f"/v1/checkpoints/{state.epoch}/weights", sys.maxsize, DEFAULT_TIMEOUT_SECONDS
            )
            loss = learner.compute_validation_loss(learner.get_weights(learner.deserialize_checkpoint(chunks)))
            suffix = f"  loss {loss:.3f}"
        launcher.log.log_epoch(suffix)
        for line in lines:
            if line not in self._logged_lines:
                self._logged_lines.add(line)
                launcher.log.log_event(line)
