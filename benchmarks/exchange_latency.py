"""Runs the exchange of a scenario alone, and prints when each stage ends. It costs a sixth of a whole simulation.

python -m benchmarks.exchange_latency scenarios/benchmark-4000.toml --phase-seconds 6 --set mesh.task_seconds=15

The exchange, its schedule and the traffic budget are the product's. Paths are open, a vote phase takes a fixed time,
and votes, broadcasts and tasks only occupy links and processors.
"""

import argparse
import functools
import gc
import heapq
import itertools
import math
import random
import statistics
from collections import Counter, defaultdict

import msgspec

from benchmarks.epoch_time import create_config, get_quantile
from loom_mesh.chain.absence import SUSPECT_MISS_COUNT
from loom_mesh.chain.broadcast_trees import Stream, create_broadcast_trees
from loom_mesh.chain.byte_table import VOTE_BYTES
from loom_mesh.chain.records import COMMITMENT_BYTES, Block, BlockContent, list_merged_groups
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.vote_tree import get_aggregators
from loom_mesh.exchange.service import Exchange
from loom_mesh.exchange.streams import is_output_stream
from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.chunks import Chunk
from loom_mesh.network.interface import Priority
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.node.message_sender import _get_priority
from loom_mesh.node.role_bytes import count_role_bytes
from loom_mesh.node.trainer import MAX_UNCONDITIONAL_BACKLOG
from loom_mesh.overlay.effects import (
    CancelMessages,
    Outbox,
    RecordEvent,
    SendMessage,
    StartTimer,
    SubmitJob,
    WriteValues,
)
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timing import Timing, count_phase_hops
from loom_mesh.testbed.simulator.mesh import Mesh
from loom_mesh.testbed.simulator.modelled_learner import HashLearner
from loom_mesh.testbed.simulator.scheduler import ProcessClock

CERTIFICATE_BYTES, OPERATION_BYTES = 560, 450  # Per broadcast.
OPERATION_BYTES_PER_SECOND, UPKEEP_BYTES, CELL_SIZE, EXPOSURE_BYTES = 230, 2500, 25, 3000
MEAN_LATENESS_SECONDS = 7  # Of a late group. Late in a real era, one in twenty was late.
SYNC_BYTES, SYNC_SERVER_SHARE = 8000, 0.2  # Per epoch, for newcomers.


class ModelledNode:
    """Also the `Transport` of its exchange."""

    def __init__(self, model, node_id, host):
        self.model, self.node_id, self.host, self.is_crashed = model, node_id, host, False
        behaviors = host.adversary.behaviors if host.adversary else ()
        self.is_withholding, self.is_signer = "withhold" in behaviors, not {"forge", "copy_update"} & set(behaviors)
        self.sent_bytes = self.received_bytes = self._window_start_bytes = 0
        self.uplink_bytes_per_second = host.link.uplink_bytes_per_second
        self.budget, self._queue, self._is_sending = TrafficBudget(model.plan.usable_traffic_bytes, self), [], False
        self._outbox, self.state = Outbox(model.clock.time), model.states[0]
        self._task_seconds, self._base_epoch, self._task_epoch, self._is_training = 0.0, 0, 0, False
        self.exchange = Exchange(self._outbox, self, model.learner, self.create_local(), lambda _: self._is_training)

    def create_local(self):
        model = self.model
        timing = Timing(model.epoch_seconds, self._task_seconds, model.hop_seconds, model.plan.uplink_bytes_per_second)
        return LocalState(model.mesh.rules, self.host.settings.key, self.state, timing, None)

    def count_unsent_bytes(self):
        return sum(item[2] for item in self._queue)

    def get_queued_bytes(self, lowest_priority):
        return sum(item[2] for item in self._queue if item[0] <= lowest_priority)

    def is_throttled(self, transport_key, account):
        receiver = self.model.nodes_by_key[transport_key]
        return not receiver.is_crashed and (receiver.budget.find_closed_account() or math.inf) <= account

    def __getattr__(self, name):
        """The other methods of a transport whose paths are all open."""
        return lambda *_: name == "is_connected"

    def queue_bytes(self, byte_count, priority=Priority.CONTROL, tag=None, receiver=None, message=None):
        heapq.heappush(self._queue, (priority, next(self.model.sequence), byte_count, tag, receiver, message))
        if not self._is_sending:
            self._send_next()

    def _send_next(self, receiver=None, message=None, byte_count=0):
        link, model = self.host.link, self.model
        if receiver and model.random.random() > link.loss_rate + receiver.host.link.loss_rate:
            delay = link.latency_seconds + receiver.host.link.latency_seconds
            receiver.call_later(delay, functools.partial(receiver.receive_message, self.node_id, message, byte_count))
        self._is_sending = bool(self._queue)
        if self._queue:
            _, _, byte_count, _, receiver, message = heapq.heappop(self._queue)
            self.sent_bytes += byte_count
            model.sent_bytes[type(message).__name__ if message else "other"] += byte_count
            callback = functools.partial(self._send_next, receiver, message, byte_count)
            model.clock.call_later((byte_count + 14) / self.uplink_bytes_per_second, callback)

    def receive_message(self, sender, message, byte_count):
        self.received_bytes += byte_count
        self.exchange.handle_message(sender, message)

    def call_later(self, delay, callback):
        self.model.clock.call_later(delay, functools.partial(self._run_event, callback))

    def _run_event(self, callback):
        if self.is_crashed:
            return
        callback()
        for effect in self._outbox.take_effects():
            match effect:
                case StartTimer() if effect.callback:
                    self.call_later(effect.delay_seconds, effect.handle_expiry)
                case SendMessage() if not self.is_withholding:
                    self._send_message(effect)
                case SubmitJob():
                    self.call_later(0.02, functools.partial(effect.on_done, self.model.run_merge(effect.job)))
                case WriteValues() if effect.on_synced:
                    self.call_later(0, effect.on_synced)
                case CancelMessages(tag):
                    self._queue = sorted(item for item in self._queue if item[3] != tag)
                case RecordEvent(name, fields):
                    self.model.record_event(self, f"{name}{fields.get('stage', '')}", fields["epoch"])
                    if name == "delta_ready":
                        self._try_vote()

    def _send_message(self, effect):
        model, message = self.model, effect.message
        byte_count = compute_wire_bytes(len(msgspec.msgpack.encode(message)), model.plan.datagram_bytes)
        is_part = isinstance(message, Chunk) and is_output_stream(message.key.stream)
        for item in effect.receivers:
            receiver = model.nodes[item] if isinstance(item, int) else model.nodes_by_key[item.transport_key]
            is_skipped = receiver is self or (
                is_part and self.is_throttled(receiver.host.settings.key.transport_key, TrafficAccount.BLOCK_DATA)
            )
            if not is_skipped and (effect.is_charged or self.budget.try_spend(effect.account, byte_count)):
                self.queue_bytes(byte_count, _get_priority(effect), effect.tag, receiver, message)

    def relay_broadcast(self, byte_count, child_count, priority=Priority.CONTROL):
        self.received_bytes += byte_count
        for _ in range(child_count):
            self.queue_bytes(byte_count, priority)

    def _send_votes(self):
        self.queue_bytes(2 * VOTE_BYTES, Priority.VOTE)
        if self.node_id in self.model.aggregators:
            self.received_bytes += CELL_SIZE * VOTE_BYTES // 2
            self.queue_bytes(3 * VOTE_BYTES, Priority.VOTE)

    def _try_vote(self):
        exchange = self.exchange.epochs[self.state.epoch + 1]
        if exchange.is_delta_ready and self._base_epoch <= self.state.epoch:
            self._base_epoch = self.state.epoch + 1
            self._send_votes()
            self.model.record_vote(self, exchange)
            self.start_task()

    def handle_lock(self, epoch):
        self.relay_broadcast(CERTIFICATE_BYTES, self.model.consensus_children[self.node_id])
        self._send_votes()
        self.exchange.handle_first_view_lock(epoch)

    def handle_block(self, state):
        model, total_bytes = self.model, self.sent_bytes + self.received_bytes
        model.windows[state.epoch].append(total_bytes - self._window_start_bytes)
        self.state, self._window_start_bytes = state, total_bytes
        self._base_epoch = max(self._base_epoch, state.epoch)
        self.budget.start_window(state.epoch)
        self.budget.set_view_reserve(model.reserve_bytes)
        self.relay_broadcast(2 * CERTIFICATE_BYTES, model.consensus_children[self.node_id])
        self._send_votes()
        operation_count = round(OPERATION_BYTES_PER_SECOND * model.epoch_seconds / OPERATION_BYTES)
        for _ in range(operation_count):
            relay = functools.partial(self._relay_operation, UPKEEP_BYTES // operation_count)
            self.call_later(model.random.uniform(0, model.epoch_seconds), relay)
        if model.random.random() < SYNC_SERVER_SHARE:
            self.call_later(model.random.uniform(0, model.epoch_seconds), self._serve_newcomer)
        self.exchange.handle_finalization(local := self.create_local())
        self.exchange.open_epochs()
        self.budget.role_bytes = count_role_bytes(local, self.exchange.epochs[state.epoch + 1])
        self.budget.other_exposure_bytes = EXPOSURE_BYTES
        self.call_later(model.epoch_seconds, functools.partial(self._mark_overdue, state))
        self._try_vote()
        self.start_task()

    def _mark_overdue(self, state):
        self.budget.is_overdue |= state is self.state

    def _relay_operation(self, upkeep_bytes):
        self.relay_broadcast(OPERATION_BYTES, self.model.operation_children[self.node_id], Priority.GOSSIP)
        self.relay_broadcast(upkeep_bytes // 2, 1)

    def _serve_newcomer(self):
        if self.budget.try_spend(TrafficAccount.SYNC, SYNC_BYTES):
            for _ in range(SYNC_BYTES // 1000):
                self.queue_bytes(1000, Priority.BACKGROUND)

    def start_task(self):
        """A member that falls behind resumes at its group's next reset."""
        model, states = self.model, self.model.states
        if self._is_training or not self.is_signer:
            return
        group = self.state.assignments[0].find_group(self.node_id)
        epoch = max(self._task_epoch + 1, self.state.assignments[-1].residual_start_epochs[group])
        base_epoch = max(0, epoch - len(self.state.assignments))
        if base_epoch > self._base_epoch or epoch + MAX_UNCONDITIONAL_BACKLOG <= self.state.epoch:
            return
        assignment = states[min(base_epoch, len(states) - 1)].assignments[-1]
        token_count = assignment.settings.get_task_size(group) * model.mesh.genesis.config.model.sequence_length
        self._is_training, self._task_epoch = True, epoch
        self._task_seconds = token_count / self.host.profile.tokens_per_second * assignment.has_task
        self.call_later(self._task_seconds, functools.partial(self._finish_task, epoch, group))

    def _finish_task(self, epoch, group):
        if epoch > self.state.assignments[-1].epoch:  # Its base is not final yet.
            self.call_later(0.2, functools.partial(self._finish_task, epoch, group))
            return
        if epoch > self.state.epoch and (assignment := self.state.get_assignment(epoch)).has_task:
            slices = [
                bytes([epoch, group]).ljust(assignment.settings.sketch_slice_bytes)
            ] * assignment.settings.slice_count
            submit = functools.partial(self.exchange.submit_sketch, epoch, group, slices, bytes(COMMITMENT_BYTES))
            self.call_later(self.model.draw_lateness(epoch, group) * (self.node_id % 2), submit)
        self._is_training = False
        self.start_task()


class ExchangeModel:
    def __init__(self, config, phase_seconds, crashed_share, late_share=0):
        self._late_share, self._seed = late_share, config.seed
        self.mesh = mesh = Mesh(config, 0)
        self.plan, self.clock, self.learner = mesh.genesis.plan, ProcessClock(mesh.scheduler), HashLearner(0)
        self.random, self.sequence, self.states = (
            random.Random(config.seed),
            itertools.count(),
            [mesh.rules.create_initial_state()],
        )
        self._phase_seconds, self.hop_seconds = phase_seconds, phase_seconds / count_phase_hops(config.node_count)
        self.epoch_seconds = max(2 * phase_seconds, self.states[0].assignments[0].task_seconds)
        self._crash_probability = config.scenario.churn.rate_per_hour * self.epoch_seconds / 3600
        self.reserve_bytes = self.plan.count_reserve_bytes(config.node_count)
        self.sent_bytes, self.windows, self.events = Counter(), defaultdict(list), defaultdict(dict)
        self._votes, self._merges, self.block_times, self.manifests = defaultdict(Counter), {}, {0: 0.0}, {}
        state = self.states[0]
        hosts = {state.find_node_id(host.settings.key.transport_key): host for host in mesh.hosts}
        self.nodes = [ModelledNode(self, node_id, hosts[node_id]) for node_id in state.registry]
        self.nodes_by_key = {node.host.settings.key.transport_key: node for node in self.nodes}
        misses = {node: SUSPECT_MISS_COUNT for node in state.registry if self.random.random() < crashed_share}
        state = self.states[0] = msgspec.structs.replace(state, missed_heartbeats=misses, block_hash=b"crashed")
        self._assign_roles(state)
        for node in self.nodes:
            node.is_crashed = node.node_id in misses
            node.call_later(0, functools.partial(node.handle_block, state))
        self._quorum = compute_quorum(sum(not node.is_crashed for node in self.nodes))

    def _assign_roles(self, state):
        self.aggregators = get_aggregators(state, self.plan.uplink_bytes_per_second)
        trees = create_broadcast_trees(state, self.plan.uplink_bytes_per_second)
        self.consensus_children, self.operation_children = (
            [trees.count_children(node, stream) for node in state.registry] for stream in Stream
        )

    def draw_lateness(self, epoch, group):
        """Return the delay of half of the group's members."""
        generator = random.Random(f"{self._seed} {epoch} {group}")
        return generator.expovariate(1 / MEAN_LATENESS_SECONDS) if generator.random() < self._late_share else 0

    def run_merge(self, job):
        key = tuple(item and item.entry for item in job.args[2])
        self._merges[key] = self._merges.get(key) or job()
        return self._merges[key]

    def record_event(self, node, name, epoch):
        self.events[name, epoch][node.node_id] = self.clock.time()

    def record_vote(self, node, exchange):
        epoch, versions = exchange.assignment.epoch, exchange.get_held_versions()
        votes = self._votes[epoch]
        votes[versions] += not node.is_withholding
        if votes.total() == self._quorum and epoch not in self.manifests:
            self.manifests[epoch] = None
            best = max(votes, key=votes.get)
            holders = (other.exchange.epochs.get(epoch) for other in self.nodes)
            holder = next(item for item in holders if item and item.find_slices(item.parse_versions(best)) is not None)
            self._finalize_block(epoch, tuple(item.entry for item in holder.find_slices(holder.parse_versions(best))))

    def _finalize_block(self, epoch, manifest):
        block = Block(epoch, 0, b"", self.random.randbytes(48), b"", b"", b"", b"", b"", b"")
        state = self.mesh.rules.apply_block(self.states[-1], BlockContent(block, (), manifest))
        self.states.append(state)
        self.manifests[epoch], self.block_times[epoch] = manifest, self.clock.time() + 2 * self._phase_seconds
        self.epoch_seconds += (self.block_times[epoch] - self.block_times[epoch - 1] - self.epoch_seconds) / 4
        for node in self.nodes:
            node.is_crashed |= self.random.random() < self._crash_probability
            offset = self.random.uniform(-0.3, 0.1) * self._phase_seconds
            node.call_later(self._phase_seconds + offset, functools.partial(node.handle_lock, epoch))
            node.call_later(2 * self._phase_seconds + offset, functools.partial(node.handle_block, state))

    def describe_edges(self):
        pairs = (
            (parent, route.tree.parents.get(node.node_id))
            for node in self.nodes
            for parent, route in node.exchange._channel.list_parents()
            if is_output_stream(route.key.stream) and not node.is_crashed
        )
        return f"replaced parents: {statistics.fmean(first != second for first, second in pairs):.0%}"

    def describe_epoch(self, epoch):
        """Times are in seconds before the quorum's votes. Those of attestations are the median and the last role's."""
        assignment, end_time = (
            self.states[epoch].recent[-1].assignment,
            self.block_times[epoch] - 2 * self._phase_seconds,
        )

        def format_times(times, *shares):
            return "/".join(f"{get_quantile(times, share) - end_time:.1f}" for share in shares)

        cells = [f"released {format_times(self.events['released', epoch].values(), 0.5)}"]
        for stage in range(assignment.era.exchange.topology.round_count + 1):
            events = self.events[f"attested{stage}", epoch]
            groups = ([events[node] for node in members if node in events] for members in assignment.era.groups)
            cells.append(
                f"attested{stage} {format_times([statistics.median(item) for item in groups if item], 0.5, 1)}"
            )
        manifest, windows = self.manifests[epoch], self.windows[epoch - 1]
        return (
            f"{epoch:3} period {self.block_times[epoch] - self.block_times[epoch - 1]:4.1f} {' '.join(cells)} "
            f"delta {format_times(self.events['delta_ready', epoch].values(), 0.1, 0.5, 0.7, 0.9)} "
            f"groups {len(list_merged_groups(manifest))} slices {len(manifest)} "
            f"window kB {'/'.join(str(get_quantile(windows, share) // 1000) for share in (0.5, 0.99, 1))}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario")
    parser.add_argument("--epochs", type=int, default=18)
    parser.add_argument("--first-epoch", type=int, default=13, help="earlier epochs are the warm-up")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--node-count", type=int)
    parser.add_argument("--phase-seconds", type=float, default=6, help="the duration of each of the two vote phases")
    parser.add_argument("--crashed-share", type=float, default=0, help="the nodes that have left since the era's draw")
    parser.add_argument("--late-share", type=float, default=0, help="the groups whose tasks end late in an epoch")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    gc.disable()
    model = ExchangeModel(create_config(options), options.phase_seconds, options.crashed_share, options.late_share)
    for epoch in range(1, options.epochs + 1):
        while model.block_times.get(epoch, math.inf) > model.clock.time():
            model.mesh.scheduler.advance_time(1)
        print(model.describe_epoch(epoch), flush=True)
        gc.collect()
        gc.freeze()
        if epoch == options.first_epoch - 1:
            model.sent_bytes.clear()
    epoch_count = options.epochs + 1 - options.first_epoch
    print(model.describe_edges())
    print({name: count // epoch_count // len(model.nodes) for name, count in model.sent_bytes.most_common()})
    seconds = model.block_times[options.epochs] - model.block_times[options.first_epoch - 1]
    token_count = (
        model.states[options.epochs].merged_token_count - model.states[options.first_epoch - 1].merged_token_count
    )
    print(f"RESULT mean={seconds / epoch_count:.1f} tokens/s={token_count / seconds:.0f}")


if __name__ == "__main__":
    main()
