"""One machine's part of the emulated network: its links, its router process and its tunnel."""

import contextlib
import functools
import os
import resource
import socket
from collections.abc import Sequence

from loom_mesh.network.interface import Address
from loom_mesh.testbed.checker.history import Counters, TrafficSource
from loom_mesh.testbed.emulation.links import KernelLink, Link, ProcessLink, open_listening_socket
from loom_mesh.testbed.emulation.processes import fork_process
from loom_mesh.testbed.emulation.profile import LinkProfile
from loom_mesh.testbed.emulation.router import Router, RouterState
from loom_mesh.testbed.emulation.routing import PRIVATE_HOSTS, Addressing
from loom_mesh.testbed.emulation.tunnel import Progress, Tunnel
from loom_mesh.testbed.scenario import NetworkConfig

DESCRIPTORS_PER_SLOT = 8
ROUTER_NICENESS = -15  # Busy nodes must not add latency to the links.


class EmulatedNetwork:
    def __init__(
        self,
        config: NetworkConfig,
        profiles: Sequence[LinkProfile],
        run_id: bytes,
        hosts: Sequence[Address] = (),
        machine_index: int = 0,
    ) -> None:
        self.hosts, self.machine_index, self.machine_count = hosts, machine_index, max(1, len(hosts))
        self.state, self.progress = RouterState(profiles), Progress(self.machine_count, machine_index)
        self.traffic_source = select_traffic_source(config)
        self.links: dict[int, Link] = {}
        slots = range(machine_index, len(profiles), self.machine_count)
        _raise_descriptor_limit(DESCRIPTORS_PER_SLOT * len(slots))
        with contextlib.ExitStack() as stack:
            self._tunnel = Tunnel(hosts, machine_index, run_id, self.progress) if len(hosts) > 1 else None
            self.listener: socket.socket | None = None  # TCP, for shared results and then for the final checks.
            stack.callback(self.close_descriptors)
            self.listener = open_listening_socket(hosts[machine_index]) if self._tunnel else None
            for slot in slots:
                is_kernel = self.traffic_source == "kernel"
                get_addressing = functools.partial(self.state.get_addressing, slot)
                self.links[slot] = (
                    KernelLink(profiles[slot], get_addressing) if is_kernel else ProcessLink(get_addressing)
                )
            seed = int.from_bytes(run_id) + machine_index
            router = Router(profiles, self.links, self.state, config.nat_timeout_seconds, seed, self._tunnel)
            self.router_process = fork_process(router.run_forever)
            stack.callback(self.router_process.join)
            stack.callback(self.router_process.kill)
            with contextlib.suppress(PermissionError):
                os.setpriority(os.PRIO_PROCESS, self.router_process.pid or 0, ROUTER_NICENESS)
            self._resources = stack.pop_all()

    def set_address_generation(self, slot: int, generation: int) -> None:
        if self.state.address_generations[slot] != generation:
            self.state.address_generations[slot] = generation
            self.state.address_change_count.value += 1
            if slot in self.links:
                self.links[slot].update_addresses()

    def read_counters(self, slot: int) -> Counters:
        return Counters(*self.links[slot].read_counters(), self.state.flood_bytes[slot])

    def close_descriptors(self, kept_slot: int | None = None) -> None:
        if self._tunnel:
            self._tunnel.close()
        if self.listener:
            self.listener.close()
        for slot, link in self.links.items():
            if slot != kept_slot:
                link.close()

    def close(self) -> None:
        self._resources.close()


def select_traffic_source(config: NetworkConfig) -> TrafficSource:
    if config.mode == "process":
        return "process"
    try:
        profile = LinkProfile(Addressing(PRIVATE_HOSTS[0]), uplink_bytes_per_second=1e6)
        KernelLink(profile, lambda: profile.addressing).close()
    except OSError as error:
        if config.mode == "kernel":
            raise OSError(f"network.mode='kernel' needs root, iproute2 and /dev/net/tun on Linux: {error}") from error
        return "process"
    return "kernel"


def _raise_descriptor_limit(additional_count: int) -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if soft_limit != resource.RLIM_INFINITY:
        limit = soft_limit + additional_count
        limit = limit if hard_limit == resource.RLIM_INFINITY else min(limit, hard_limit)
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
