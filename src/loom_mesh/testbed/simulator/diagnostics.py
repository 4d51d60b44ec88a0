"""Text views of a simulation for debugging."""

import re
from collections import defaultdict

from loom_mesh.testbed.simulator.mesh import Mesh

MAX_LISTED_COUNT = 16


def format_trace(mesh: Mesh, pattern: str | re.Pattern[str]) -> str:
    lines = (
        f"{time:9.3f} node{host_index} {name} " + " ".join(f"{key}={value}" for key, value in fields.items())
        for time, host_index, name, fields in mesh.monitor.records.events
    )
    return "\n".join(filter(re.compile(pattern).search, lines))


def format_node_states(mesh: Mesh) -> str:
    """Group the running nodes by status."""
    host_indices = defaultdict(list)
    for host in mesh.hosts:
        if host.process:
            status, role = host.process.core.get_status(), "hostile" if host.adversary else "honest"
            state = f"{role} {status.phase} epoch={status.finalized_epoch} view={status.view}: {status.stall_reason}"
            host_indices[state].append(host.index)
    groups = sorted(host_indices.items(), key=lambda item: -len(item[1]))[:MAX_LISTED_COUNT]
    return "\n".join(f"{len(indices)} hosts {indices[:MAX_LISTED_COUNT]}: {state}" for state, indices in groups)
