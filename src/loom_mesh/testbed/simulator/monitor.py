"""Records what the honest nodes report and send, and checks the invariants as it happens."""

import sys
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Any, NamedTuple

from loom_mesh.chain.records import Departure, LedgerEntry, list_part_digests
from loom_mesh.chain.registry import list_leaving_nodes
from loom_mesh.chain.state import ChainState
from loom_mesh.network.messages import Message
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.layout import StorageLayout
from loom_mesh.testbed.adversaries.catalog import is_abstaining
from loom_mesh.testbed.checker.pauses import PauseTimeline
from loom_mesh.testbed.checker.progress import ProgressVerdict, judge_progress
from loom_mesh.testbed.checker.windows import MAX_BASE_LAG_EPOCHS, TrafficWindow, WindowTracker
from loom_mesh.testbed.simulator.custody_checker import CustodyChecker
from loom_mesh.testbed.simulator.endpoint import classify_payload
from loom_mesh.testbed.simulator.host import Host
from loom_mesh.testbed.simulator.network import VirtualNetwork
from loom_mesh.testbed.simulator.records import Event, ItemizedWindow, Records, Violation
from loom_mesh.testbed.simulator.replay import ChainReplay
from loom_mesh.testbed.simulator.scheduler import Scheduler
from loom_mesh.testbed.simulator.shared_learner import SharedLearner
from loom_mesh.testbed.simulator.shared_rules import SharedRules
from loom_mesh.testbed.simulator.vote_checker import VoteChecker

MAX_AMPLIFICATION = 3  # As in QUIC.
FIRST_CONTACT_BYTES = 600  # From each node to an advertised address.
TRACED_HOST_COUNT = 256  # The events of further hosts are checked, but kept only while they catch up.
UNDELIVERED_LABEL = "headers and discarded"


class FinalizedEpoch(NamedTuple):
    time: float  # When the first honest node finalized it.
    entry: LedgerEntry
    state: ChainState


class Monitor:
    def __init__(
        self,
        scheduler: Scheduler,
        rules: SharedRules,
        learner: SharedLearner,
        hosts: list[Host],
        network: VirtualNetwork,
    ) -> None:
        self.records = Records()
        self.chain: dict[int, FinalizedEpoch] = {}
        self.new_entries: list[tuple[float, LedgerEntry]] = []  # Those that other shards may not know yet.
        self.latest_state = rules.create_initial_state()
        self.shared_epoch = 0  # The latest one that all shards know.
        self._scheduler, self._rules, self._hosts = scheduler, rules, hosts
        self._network = network
        self._replay = ChainReplay(rules, learner, self._find_blob)
        self.pauses = PauseTimeline(rules.genesis)
        self._windows = WindowTracker(self.pauses)
        self._sent_bytes: dict[Host, Counter[str]] = defaultdict(Counter)  # By message type, in the open window.
        self._received_bytes: dict[Host, Counter[str]] = defaultdict(Counter)
        self._hosts_with_lost_disks: set[Host] = set()  # Until their next start.
        self._restarted_hosts: set[Host] = set()  # Until their first live finalization.
        self._live_epochs: dict[Host, int] = {}  # The first that it finalized on time since its latest fault.
        self._reported_epochs: dict[Host, int] = {}
        self._votes = VoteChecker(hosts, self.add_violation)
        self._votes.add_state(self.latest_state)
        layout = StorageLayout(rules.genesis.config, rules.genesis.plan)
        self.custody = CustodyChecker(layout, hosts, self.add_violation)

    def add_violation(self, invariant: str, description: str) -> None:
        self.records.violations.append(Violation(invariant, self._scheduler.now, description))

    def record_datagram(self, host: Host, message_type: str, message: Message | None, byte_count: int) -> None:
        if host.adversary is None:
            self.records.sent_bytes_by_type[message_type] += byte_count
            self._sent_bytes[host][message_type] += byte_count
            self._votes.record_message(host, message)

    def record_inbound_message(self, host: Host, payload: bytes) -> None:
        if host.adversary is None:
            self._received_bytes[host][classify_payload(payload)[0]] += len(payload)

    def record_disk_loss(self, host: Host) -> None:
        self._reported_epochs.pop(host, None)
        self._hosts_with_lost_disks.add(host)
        self.custody.hosts_with_lost_disks.add(host)

    def record_start(self, host: Host, epoch: int) -> None:
        now, has_lost_disk = self._scheduler.now, host in self._hosts_with_lost_disks
        self._hosts_with_lost_disks.discard(host)
        self.pauses.record_start(now, host.name, epoch, has_lost_disk, self._create_abstention_test(host))
        if host.adversary is None:
            self._windows.record_start(now, host.name, epoch, host.link.read_counters())
        self.record_event(host, "started", {"epoch": epoch})

    def record_remote_start(self, host: Host) -> None:
        """This shard cannot see another's host resync, so it counts the host as current, which earns no renewal."""
        self.pauses.record_start(self._scheduler.now, host.name, sys.maxsize, False, self._create_abstention_test(host))

    def record_departure(self, host: Host) -> None:
        """`host` is about to stop cleanly. No handover reaches a peer that is paused or cut off."""
        if host.adversary is None and all(self.pauses.is_undisturbed(other.name) for other in self._hosts):
            self.custody.check_exit(host, self.latest_state)

    def record_stop(self, host: Host) -> None:
        self.pauses.record_stop(self._scheduler.now, host.name)
        self._live_epochs.pop(host, None)
        self._close_window(host)

    def record_end(self) -> None:
        """Check the open traffic windows. That of a node which never caught up can cover most of the run."""
        for host in self._hosts:
            self._close_window(host)
        spoofed_bytes, bystander_bytes = self._network.spoofed_bytes, self._network.bystander_bytes
        contact_count = len(self._hosts) * sum(host.link.is_spoofing for host in self._hosts)
        if spoofed_bytes and bystander_bytes > MAX_AMPLIFICATION * spoofed_bytes + FIRST_CONTACT_BYTES * contact_count:
            self.add_violation("reflection", f"{spoofed_bytes=} caused {bystander_bytes=}")

    def record_event(self, host: Host, name: str, fields: dict[str, Any]) -> None:
        now = self._scheduler.now
        if name == "finalized":
            self.pauses.record_finalization(now, host.name, fields["epoch"])
        if host.adversary:
            return
        if name == "started" and now:
            self._restarted_hosts.add(host)
        if host.index < TRACED_HOST_COUNT or name == "stopped" or host in self._restarted_hosts:
            self.records.events.append(Event(now, host.index, name, fields))
        if name == "finalized" and fields["is_live"]:
            self._restarted_hosts.discard(host)
            if fields["epoch"] >= self.latest_state.epoch and self.pauses.is_undisturbed(host.name):
                self._live_epochs.setdefault(host, fields["epoch"])
        if name in ("started", "finalized"):
            self._check_rollback(host, fields["epoch"])
        if name == "finalized":
            self._check_finalization(host, fields["epoch"], fields["hash"])
            window = self._windows.record_finalization(
                now, host.name, fields["epoch"], fields["is_live"], host.link.read_counters(), fields["payload_bytes"]
            )
            self._check_traffic(host, window)
        elif name == "pruned" and all(other.link.is_local for other in self._hosts):
            self.custody.check_deletion(host, self.latest_state, fields["epoch"])
        elif name == "window_started":
            window = self._windows.record_early_start(now, host.name, fields["epoch"], host.link.read_counters())
            self._check_traffic(host, window)
        elif name == "task_started" and self.latest_state.epoch - fields["base_epoch"] > MAX_BASE_LAG_EPOCHS:
            self.add_violation("stale_base", f"host {host.index} started {fields} at epoch {self.latest_state.epoch}")

    def record_entry(self, time: float, entry: LedgerEntry) -> None:
        state = self._rules.apply_entry(self._rules.states[entry.block.parent_hash], entry)
        known = self.chain.get(state.epoch)
        if known and known.state.block_hash != state.block_hash:
            self.add_violation("fork", f"honest nodes finalized two blocks in epoch {state.epoch}")
        elif known is None or time < known.time:
            self.chain[state.epoch] = FinalizedEpoch(time, entry, state)
            self._votes.add_state(state)
            self.custody.add_entry(entry)
        if state.epoch > self.latest_state.epoch:
            self._check_evictions(self._rules.states[entry.block.parent_hash], entry, state)
            self.latest_state = state
            self.pauses.record_state(self._scheduler.now, state)
            for invariant, description in self._replay.check_block(entry, state):
                self.add_violation(invariant, description)

    def judge_progress(self) -> ProgressVerdict:
        entries = [(item.entry, item.state) for item in self.chain.values()]
        hostile_nodes = {host.name for host in self._hosts if host.adversary}
        return judge_progress(self._rules.genesis, entries, self.pauses.conditions, hostile_nodes)

    def _check_rollback(self, host: Host, epoch: int) -> None:
        if epoch < (previous_epoch := self._reported_epochs.get(host, 0)):
            self.add_violation("rollback", f"host {host.index} reports {epoch=} after {previous_epoch=}")
        self._reported_epochs[host] = epoch

    def _check_finalization(self, host: Host, epoch: int, hash_hex: str) -> None:
        if epoch in self.chain and self.chain[epoch].state.block_hash.hex() == hash_hex:
            return
        entry = Archive(self._rules, host.disk).read_entry(epoch)
        parent = self._rules.states[entry.block.parent_hash]
        self._rules.verify_entry(parent, entry)
        self._check_durability(parent, entry)
        state = self._rules.states[bytes.fromhex(hash_hex)]
        self._check_bans(parent, state)
        self.new_entries.append((self._scheduler.now, entry))
        self.record_entry(self._scheduler.now, entry)

    def _check_durability(self, parent: ChainState, entry: LedgerEntry) -> None:
        disks = [host.disk for host in self._hosts if host.link.is_local]
        for digest in list_part_digests(entry.manifest):
            # A shard extrapolates from its own hosts.
            holder_count = sum(digest in disk.blobs for disk in disks) * len(self._hosts) // len(disks)
            if holder_count <= (len(parent.registry) - 1) // 3:
                self.add_violation("durability", f"a slice of epoch {entry.block.epoch} has {holder_count=}")

    def _find_blob(self, digest: bytes) -> bytes:
        return next((host.disk.blobs[digest] for host in self._hosts if digest in host.disk.blobs), b"")

    def _check_bans(self, parent: ChainState, state: ChainState) -> None:
        keys = {state.accounts[node_id].identity.transport_key for node_id in set(state.banned) - set(parent.banned)}
        for host in self._hosts:
            if host.adversary is None and host.settings.key.transport_key in keys:
                self.add_violation("honest_ban", f"host {host.index} was banned in epoch {state.epoch}")

    def _check_evictions(self, parent: ChainState, entry: LedgerEntry, state: ChainState) -> None:
        """A node that was live before its misses, and has had no fault since, must stay however far it lags."""
        self._live_epochs = {
            host: epoch for host, epoch in self._live_epochs.items() if self.pauses.is_undisturbed(host.name)
        }
        leavers = [list_leaving_nodes(parent, item) for item in entry.body if isinstance(item, Departure)]
        miss_counts = {
            parent.accounts[node_id].identity.transport_key: parent.missed_heartbeats.get(node_id, 0)
            for node_id in set(parent.registry).difference(state.registry, *leavers)
        }
        for host, live_epoch in self._live_epochs.items():
            miss_count = miss_counts.get(host.settings.key.transport_key)
            if miss_count is not None and live_epoch <= parent.epoch - miss_count and not host.is_leaving:
                tip_epoch = self._reported_epochs[host]
                self.add_violation("honest_eviction", f"block {state.epoch} evicted host {host.index} at {tip_epoch=}")

    def _create_abstention_test(self, host: Host) -> Callable[[int], bool]:
        adversary = host.adversary
        has_twin = host.is_deviating and sum(other.settings.key is host.settings.key for other in self._hosts) > 1
        return lambda epoch: adversary is not None and is_abstaining(adversary, has_twin, epoch)

    def _close_window(self, host: Host) -> None:
        if host.name in self._windows:
            now, epoch = self._scheduler.now, self._reported_epochs.get(host, 0)
            self._check_traffic(host, self._windows.record_stop(now, host.name, epoch, host.link.read_counters()))

    def _check_traffic(self, host: Host, window: TrafficWindow | None) -> None:
        if window is None:
            return
        sent, received = self._sent_bytes.pop(host, Counter()), self._received_bytes.pop(host, Counter())
        received[UNDELIVERED_LABEL] = window.received_bytes - received.total()
        itemized = ItemizedWindow(window, dict(sent.most_common()), dict(received.most_common()))
        self.records.update_worst_window(itemized)
        if window.epoch_count == 1 and window.is_complete:
            self.records.window_bytes.append(window.total_bytes)
            addressing = host.link.addressing
            name = "symmetric" if addressing.is_symmetric else "punchable" if addressing.is_outbound_only else "public"
            self.records.window_sums[name].add_window(itemized)
        if violation := window.describe_violation(self._rules.genesis.plan.traffic_cap_bytes):
            self.records.window_sums["overruns"].add_window(itemized)
            largest = f"sent {dict(sent.most_common(4))}, received {dict(received.most_common(4))}"
            self.add_violation("traffic", f"{violation}; {largest}")
