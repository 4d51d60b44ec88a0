"""What a volunteer chooses about one node. The settings of the run are in its genesis."""

import math
from dataclasses import dataclass
from pathlib import Path

from loom_mesh.network.interface import Address, Contact

DEFAULT_PORT = 7470
DEFAULT_API_ADDRESS = ("127.0.0.1", 8470)


@dataclass(frozen=True)
class NodeOptions:
    data_directory: Path
    # By default the name in the genesis, or else one derived from the public key.
    name: str | None = None
    # An empty host means all interfaces. By default the advertised port on all interfaces, or on loopback alone if the
    # advertised host is loopback. An outbound-only node takes any free port.
    listen_address: Address | None = None
    # By default the address in the genesis, or else the listen address if it names a host. A node without any of
    # these is outbound-only.
    advertised_address: Address | None = None
    latest_advertised_address: Address | None = None  # It applies while the advertised host name does not resolve.
    outbound_only: bool = False
    bootstrap_peers: tuple[Contact, ...] = ()
    api_address: Address | None = DEFAULT_API_ADDRESS  # None disables the HTTP API.
    uplink_bits_per_second: float | None = None  # By default the rate that the run was planned for.
    # Fetch and keep every old epoch, so that `loom verify` works on the data directory. It is off because a 1.3B run
    # has hundreds of gigabytes of deltas; turn it on for an operator's archive. See journal/history-replicas.md.
    keeps_history: bool = False
    cpu_share: float = 1.0  # Share of the time that the training thread and the audit thread each compute.
    thread_count: int | None = None  # Threads of the CPU backend. By default the libraries choose.
    device: str = "auto"
    loss_interval_epochs: int = 0  # Between two evaluations of the validation loss; 0 evaluates only for a dashboard.
    data_location: str | list[str] | None = None  # Copies or mirrors of the training data.
    weights_location: str | None = None  # A directory or URL with the output of `loom publish`.

    def __post_init__(self) -> None:
        if self.outbound_only and self.advertised_address is not None:
            raise ValueError(f"outbound_only conflicts with advertised_address={self.advertised_address}")
        if self.uplink_bits_per_second is not None and not 0 < self.uplink_bits_per_second < math.inf:
            raise ValueError(f"uplink_bits_per_second={self.uplink_bits_per_second} must be positive and finite")
        if not 0 < self.cpu_share <= 1:
            raise ValueError(f"cpu_share={self.cpu_share} must be above 0 and at most 1")
        if self.thread_count is not None and self.thread_count < 1:
            raise ValueError(f"thread_count={self.thread_count} must be at least 1")

    @property
    def uplink_bytes_per_second(self) -> float | None:
        return self.uplink_bits_per_second and self.uplink_bits_per_second / 8
