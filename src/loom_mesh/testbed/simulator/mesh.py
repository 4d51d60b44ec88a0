"""Builds the hosts and the genesis of a simulated mesh, and starts and stops their node processes."""

import dataclasses
import functools
import random
from collections.abc import Container

from msgspec.structs import replace

from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.admission import create_ticket
from loom_mesh.chain.genesis import Genesis, create_genesis, create_member
from loom_mesh.chain.planner import create_plan
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.crypto.signatures import BLS
from loom_mesh.learning.interface import Learner
from loom_mesh.network.interface import Contact, Peer
from loom_mesh.network.messages import Message
from loom_mesh.node.core import NodeCore
from loom_mesh.node.environment import Environment, NodeSettings, create_transport_limits
from loom_mesh.node.network_setup import create_address_book, read_network_state, start_endpoint
from loom_mesh.node.vote_store import create_initial_log
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.testbed.adversaries.catalog import create_hostile_core, is_flooding, is_reflecting
from loom_mesh.testbed.adversaries.config import AdversaryConfig, HeartbeatLog
from loom_mesh.testbed.emulation.profile import LinkProfile
from loom_mesh.testbed.emulation.routing import AddressAllocator, Addressing, AddressShares
from loom_mesh.testbed.hosts import HostProfile, HostTable, draw_lognormal
from loom_mesh.testbed.simulator.config import DiskState, SimulationConfig
from loom_mesh.testbed.simulator.endpoint import ObservedEndpoint
from loom_mesh.testbed.simulator.host import Host, Process, VirtualDisk
from loom_mesh.testbed.simulator.jobs import VirtualJobRunner
from loom_mesh.testbed.simulator.modelled_crypto import LinearScheme, ModelledCipherSuite, TimedScheme
from loom_mesh.testbed.simulator.modelled_learner import HashLearner
from loom_mesh.testbed.simulator.monitor import Monitor
from loom_mesh.testbed.simulator.network import PORT, Link, VirtualNetwork, VirtualSocket
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler
from loom_mesh.testbed.simulator.shared_learner import SharedLearner
from loom_mesh.testbed.simulator.shared_rules import SharedRules

FIRST_HOST = "198.18.0.1"  # Reserved for benchmarks. No socket is ever opened.
BOOTSTRAP_PEER_COUNT = 3
MAX_CLOCK_OFFSET_SECONDS = 3600
LEAVE_FLUSH_SECONDS = 2.0
SHARDED_LEAVE_EPOCHS = 4


def _create_learner(config: SimulationConfig, genesis: Genesis) -> Learner:
    if config.real_learner:
        return create_learner(genesis.config, device="cpu")
    return HashLearner(config.checkpoint_bytes)


class Mesh:
    def __init__(self, config: SimulationConfig, shard_index: int) -> None:
        self.config, self._shard_index = config, shard_index
        self.scheduler = Scheduler()
        self.network = VirtualNetwork(self.scheduler, config)
        self.hosts: list[Host] = []
        self._random = random.Random(f"mesh {config.seed}")
        self._scheme = TimedScheme(BLS if config.real_signatures else LinearScheme(), self.scheduler)
        self._admission_key = self._create_key("admission")
        self._plan = create_plan(config.run, config.node_count)
        shares = AddressShares(
            config.symmetric_nat_fraction,
            config.shared_router_fraction,
            config.dual_stack_fraction,
            config.ipv6_only_fraction,
        )
        self._addresses = AddressAllocator(shares, FIRST_HOST, random.Random(f"addresses {config.seed}"))
        self._heartbeats = HeartbeatLog()
        self._colluder_names: set[str] = set()
        self.host_table = HostTable(config.scenario) if config.scenario else None
        for profile in self.host_table.profiles[: config.node_count] if self.host_table else self._draw_founders():
            self.add_host(profile)
        members = [host.profile.create_member(host.settings.key, host.name, PORT) for host in self.hosts]
        seed = hash_values("simulation", config.seed)
        self.genesis = create_genesis(config.run, self._admission_key.public_key, members, seed, self._scheme)
        self.rules = SharedRules(self.genesis, self._scheme, self.scheduler)
        self.learner = SharedLearner(_create_learner(config, self.genesis), config)
        self.monitor = Monitor(self.scheduler, self.rules, self.learner, self.hosts, self.network)
        for host in [host for host in self.hosts if host.adversary][: config.twin_count]:
            self.add_twin(host)

    def add_host(self, profile: HostProfile, port: int = PORT) -> Host:
        index, name = len(self.hosts), f"node{len(self.hosts)}"
        link = Link(index, **profile.link._asdict(), is_local=self._is_local(index), port=port)
        settings = NodeSettings(self._create_key(name), name, profile.get_advertised_address(link.addressing, port))
        adversary = profile.adversary and self._join_coalition(name, profile.adversary)
        self.hosts.append(host := Host(index, settings, profile, link, profile.slowdown, adversary))
        host.has_stalled_audits = self.config.stall_audits
        create_initial_log(host.disk)
        self.network.add_link(link)
        return host

    def add_twin(self, original: Host) -> Host:
        index = len(self.hosts)
        link = dataclasses.replace(original.link, host_index=index, is_local=self._is_local(index))
        self.hosts.append(dataclasses.replace(original, index=index, link=link, disk=VirtualDisk()))
        self.network.add_twin(original.link, link)
        return self.hosts[-1]

    def admit_host(self, is_hostile: bool = False) -> Host:
        """Start a new identity on a new host."""
        config, draw = self.config, self._random.random
        is_slow, is_outbound_only = draw() < config.slow_fraction, draw() < config.outbound_only_fraction
        host = self.add_host(self._draw_profile(len(self.hosts), is_hostile, is_slow, is_outbound_only))
        self.issue_ticket(host)
        self.start_process(host)
        return host

    def issue_ticket(self, host: Host) -> None:
        """Give a new identity bootstrap peers, and a ticket for the latest checkpoint."""
        state = self.monitor.latest_state
        peers = [
            Contact(other.settings.key.transport_key, other.link.address)
            for other in self.hosts
            if other.is_running and not other.adversary and not other.link.is_outbound_only
        ]
        identity = create_member(host.settings.key, host.settings.name, None).identity
        ticket = create_ticket(self.genesis.run_id, self._admission_key, identity, state.epoch, state.block_hash)
        bootstrap_peers = tuple(self._random.sample(peers, min(len(peers), BOOTSTRAP_PEER_COUNT)))
        host.settings = dataclasses.replace(host.settings, ticket=ticket, bootstrap_peers=bootstrap_peers)

    def start_process(self, host: Host) -> None:
        clock = ProcessClock(self.scheduler, self._random.uniform(0, MAX_CLOCK_OFFSET_SECONDS))
        host.is_running, clock.has_limited_cpu = True, host.adversary is None
        host.start_count += 1
        host.link.is_flooding = bool(host.adversary and is_flooding(host.adversary))
        host.link.is_spoofing = bool(host.adversary and is_reflecting(host.adversary, 1))
        if not host.link.is_local:
            self.monitor.record_remote_start(host)
            return

        def handle_message(peer: Peer, payload: bytes) -> None:
            self.monitor.record_inbound_message(host, payload)
            core.handle_message(peer, payload)

        def record_datagram(message_type: str, message: Message | None, byte_count: int) -> None:
            self._heartbeats.record_message(message)
            self.monitor.record_datagram(host, message_type, message, byte_count)

        network_state = read_network_state(host.disk)
        endpoint = ObservedEndpoint(
            clock,
            create_address_book(host.settings, self.genesis, network_state, lambda: core.ledger.state.peer_table),
            VirtualSocket(self.network, host.link),
            handle_message,
            lambda prefix: core.find_transport_keys(prefix),
            create_transport_limits(self._plan, host.link.uplink_bytes_per_second),
            suite=ModelledCipherSuite(f"{self.config.seed} {host.index} {host.start_count}"),
            wall_time=self.scheduler.now,
        )
        endpoint.on_datagram_sent = record_datagram
        jobs = VirtualJobRunner(clock, self.learner, host)
        record_event = functools.partial(self.monitor.record_event, host)
        entropy = random.Random(f"entropy {host.index} {self.scheduler.now}")
        environment = Environment(
            self.rules,
            self.learner,
            host.disk,
            clock,
            endpoint,
            jobs,
            record_event,
            entropy.randbytes,
            host.retired_archives,
        )
        core: NodeCore = (
            create_hostile_core(host.settings, environment, host.adversary)
            if host.adversary
            else NodeCore(host.settings, environment)
        )
        host.process = Process(clock, endpoint, jobs, core)
        host.link.receiver = clock, endpoint.receive_datagram
        self.monitor.record_start(host, core.tip.state.epoch)
        clock.call_later(0, functools.partial(start_endpoint, endpoint, host.settings, environment))
        clock.call_later(0, core.start)

    def stop_process(self, host: Host) -> None:
        host.is_running = False
        self.monitor.record_stop(host)
        if host.process:
            host.process.clock.is_stopped = True
            host.process = host.link.receiver = None
            self.network.clear_flows(host.link)
            self.monitor.record_event(host, "stopped", {})

    def restart_process(self, host: Host, disk: DiskState) -> None:
        self.stop_process(host)
        if disk != "intact":
            host.disk.restore_backup(host.backup if disk == "old" else MemoryStore())
            self.monitor.record_disk_loss(host)
        self.start_process(host)

    def announce_departure(self, host: Host) -> None:
        host.is_leaving = True
        if host.process:
            self.monitor.custody.record_announcement(host, self.monitor.latest_state)
            host.process.clock.call_later(0, host.process.core.leave_mesh)

    def request_leave(self, host: Host) -> None:
        self.announce_departure(host)
        if host.is_running:
            self.stop_after_departure(host)

    def stop_after_departure(self, host: Host) -> None:
        """Only one shard sees that a node has left, so in a sharded simulation it stops after a fixed epoch count."""
        start_count, last_epoch = host.start_count, self.monitor.shared_epoch + SHARDED_LEAVE_EPOCHS
        clock = ProcessClock(self.scheduler)

        def check_departure() -> None:
            if host.start_count != start_count or not host.is_running:
                return
            process = host.process if self.config.shard_count == 1 else None
            if process.core.has_left if process else self.monitor.shared_epoch >= last_epoch:
                if process:
                    self.monitor.record_departure(host)
                self.stop_process(host)
            else:
                clock.call_later(LEAVE_FLUSH_SECONDS, check_departure)

        clock.call_later(LEAVE_FLUSH_SECONDS, check_departure)

    def set_paused(self, host: Host, is_paused: bool) -> None:
        if host.process:
            host.process.clock.set_paused(is_paused)

    def change_address(self, host: Host, addressing: Addressing) -> None:
        """A running node is not told. The next one on this host advertises the new address."""
        self.network.set_addressing(host.link, addressing)
        address = host.profile.get_advertised_address(addressing, host.link.port)
        host.settings = dataclasses.replace(host.settings, advertised_address=address)

    def replace_adversary(self, host: Host, adversary: AdversaryConfig) -> None:
        host.adversary = self._join_coalition(host.name, adversary)
        if host.is_running:
            self.stop_process(host)
            self.start_process(host)

    def _join_coalition(self, name: str, adversary: AdversaryConfig) -> AdversaryConfig:
        self._colluder_names.add(name)
        return replace(adversary, colluder_names=self._colluder_names, heartbeats=self._heartbeats)

    def _is_local(self, host_index: int) -> bool:
        return host_index % self.config.shard_count == self._shard_index

    def _create_key(self, name: str) -> NodeKey:
        return NodeKey(hash_values("simulated key", self.config.seed, name), self._scheme)

    def _sample_indices(self, fraction: float, excluded: Container[int] = ()) -> set[int]:
        indices = [index for index in range(self.config.node_count) if index not in excluded]
        return set(self._random.sample(indices, round(fraction * len(indices))))

    def _draw_adversary(self) -> AdversaryConfig:
        adversary = self.config.adversary
        if self.config.split_behaviors:
            return replace(adversary, behaviors=(self._random.choice(adversary.behaviors),))
        return adversary

    def _draw_founders(self) -> list[HostProfile]:
        config = self.config
        hostile, slow = self._sample_indices(config.hostile_fraction), self._sample_indices(config.slow_fraction)
        outbound_only = self._sample_indices(config.outbound_only_fraction, hostile if config.public_attackers else ())
        return [
            self._draw_profile(index, index in hostile, index in slow, index in outbound_only)
            for index in range(config.node_count)
        ]

    def _draw_profile(self, index: int, is_hostile: bool, is_slow: bool, is_outbound_only: bool) -> HostProfile:
        config = self.config
        is_outbound_only &= not (is_hostile and config.public_attackers)
        uplink_factor = max(config.min_uplink_fraction, draw_lognormal(self._random, 1, config.uplink_sigma))
        link = LinkProfile(
            addressing=self._addresses.allocate_addressing(index, is_outbound_only),
            uplink_bytes_per_second=uplink_factor * self._plan.uplink_bytes_per_second,
            latency_seconds=config.latency_seconds * self._random.uniform(0.1, 0.9),
            loss_rate=config.loss_fraction / 2,
            downlink_bytes_per_second=config.downlink_bits_per_second / 8,
            mtu_bytes=config.mtu_bytes,
        )
        slowdown = self._random.lognormvariate(0, config.cpu_sigma) * (config.slow_factor if is_slow else 1)
        return HostProfile(link, slowdown, self._draw_adversary() if is_hostile else None)
