"""Combines ordinary events at random in an honest mesh of 1 to 16 nodes, of which one or two are public.

The invariant: once the nodes that were not meant to leave run again, finalization and merging resume, and each of them
votes. The events never remove more vote logs than the quorum can spare.
"""

import dataclasses
import random
from collections.abc import Callable

from msgspec.structs import replace

from loom_mesh.chain.departures import has_live_quorum
from loom_mesh.chain.records import ChangeTraining, Steering, list_merged_groups
from loom_mesh.chain.registry import EXPIRY_MARGIN_EPOCHS
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.network.interface import Contact
from loom_mesh.node.vote_store import LOG_KEY, NONCE_KEY
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.host import Host
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

MAX_HOST_COUNT, MAX_PUBLIC_COUNT = 16, 2
DETECTION_EPOCHS = 6  # After so many blocks without a node, the chain has had the time to record its absence.
RECOVERY_EPOCHS = 120  # After healing, every node must vote within so many blocks.
MERGE_WINDOW_EPOCHS, MIN_MERGING_BLOCKS = 8, 6
ADVICE_DELAY_SECONDS = 300.0  # A volunteer follows the advice of a status after so long without a block.
ADVICE_INTERVAL_EPOCHS = 20  # Or this often, if other nodes finalize.


def draw_ordinary_scenario(seed: int) -> SimulationConfig:
    generator = random.Random(f"ordinary {seed}")
    node_count = generator.choice((1, 2, 3, 4, 4, 5, 5, 6, 7, 7, 8, 10, 13, MAX_HOST_COUNT))
    public_count = min(node_count, generator.randint(1, MAX_PUBLIC_COUNT))
    return create_small_config(
        {"pipeline_depth": generator.choice((1, 2, 2))},
        seed=seed,
        node_count=node_count,
        outbound_only_fraction=1 - public_count / node_count,
        symmetric_nat_fraction=generator.choice((0.0, 0.2)),
        loss_fraction=generator.choice((0.0, 0.01)),
        cpu_sigma=generator.choice((0.0, 0.5)),
    )


class OrdinaryEventSimulation(Simulation):
    def __init__(self, config: SimulationConfig) -> None:
        self._generator = random.Random(f"ordinary events {config.seed}")
        self._return_times: dict[Host, float] = {}  # Of the hosts that are stopped, leaving or suspended.
        self._suspended_hosts: set[Host] = set()
        self._leaving_hosts: set[Host] = set()
        self._retired_hosts: set[Host] = set()  # They are meant to leave permanently.
        self._stop_epochs: dict[Host, int] = {}
        self._vote_epochs: dict[Host, int] = {}  # The latest in which each host was seen to vote.
        self._loss_epoch = -DETECTION_EPOCHS  # Of the latest loss of a vote log.
        self._changes: list[ChangeTraining] = []
        self._steered_epoch = -1
        super().__init__(config)

    def check_recovery(self) -> float:
        """Run the events, and return the seconds from the end of the last one to the next finalization."""
        self._run_events()
        healing_time = self.scheduler.now
        self._check_invariant()
        self.monitor.record_end()
        later_times = (item.time for item in self.monitor.chain.values() if item.time > healing_time)
        return min(later_times, default=self.scheduler.now) - healing_time

    def advance_time(self, seconds: float) -> None:
        super().advance_time(seconds)
        for host, time in list(self._return_times.items()):
            if time <= self.scheduler.now and host not in self._leaving_hosts:
                self._resume_host(host)
        self._submit_steering()

    def stop_process(self, host: Host) -> None:
        self._leaving_hosts.discard(host)
        self._stop_epochs[host] = self.monitor.latest_state.epoch
        super().stop_process(host)

    def _run_events(self) -> None:
        generator = self._generator
        weights: dict[Callable[[], None], float] = {
            self._join_mesh: 4,
            self._interrupt_hosts: 3,
            self._crash_hosts: 3,
            self._suspend_hosts: 2,
            self._retire_host: 4,
            self._damage_disk: 3,
            self._steer_training: 1,
            self._expire_account: 0.4,
        }
        for inject_event in generator.choices(list(weights), list(weights.values()), k=generator.randint(3, 10)):
            for host in self.hosts:
                if generator.random() < 0.3:
                    host.backup = host.disk.copy()
            self.run_until(lambda: False, self._draw_duration())
            inject_event()
        self._changes += [ChangeTraining(is_paused=False)] * any(change.is_paused for change in self._changes)
        if not self.run_until(lambda: not (self._return_times or self._leaving_hosts)):
            self._end_departures()
        self._resume_indispensable_hosts()

    def _resume_indispensable_hosts(self) -> None:
        for host in self.hosts:
            if host in self._retired_hosts and self._is_indispensable(host):
                self._retired_hosts.remove(host)
                self._resume_host(host)

    def _end_departures(self) -> None:
        """A leaver waits for peers that can store its epochs. A second Ctrl-C ends that wait."""
        for host in self.hosts:
            if host in self._leaving_hosts:
                self._record_event(host, "second_interrupt")
                self.stop_process(host)
        self.run_until(lambda: not self._return_times)

    def _is_indispensable(self, host: Host) -> bool:
        """A pause is allowed without a reachable node, or if the mesh has never worked without a registered `host`."""
        if not (host.link.is_outbound_only or self._list_public_hosts()):
            return True
        return self._is_registered(host) and self._count_epochs_since(self._stop_epochs[host]) < DETECTION_EPOCHS

    # Events

    def _join_mesh(self) -> None:
        staying = [host for host in self.hosts if host not in self._retired_hosts]
        if len(staying) < MAX_HOST_COUNT and self._list_public_hosts():
            public_count = sum(not host.link.is_outbound_only for host in staying)
            is_public = public_count < MAX_PUBLIC_COUNT and self._generator.random() < 0.5
            host = self.add_host(self._draw_profile(len(self.hosts), False, False, not is_public))
            self.issue_ticket(host)
            self._record_event(host, "join", is_public=is_public)
            self.start_process(host)

    def _interrupt_hosts(self) -> None:
        for host in self._draw_absent_hosts("interrupt"):
            self._leaving_hosts.add(host)
            self.request_leave(host)

    def _crash_hosts(self) -> None:
        for host in self._draw_absent_hosts("crash"):
            self.stop_process(host)

    def _suspend_hosts(self) -> None:
        for host in self._draw_absent_hosts("suspend"):
            self._suspend_host(host)

    def _retire_host(self) -> None:
        if len(self.hosts) - len(self._retired_hosts) < 2 or not (host := self._draw_host()):
            return
        is_crash = self._generator.random() < 0.4 and self._can_spare_vote(host)
        self._record_event(host, "retire", is_crash=is_crash)
        self._retired_hosts.add(host)
        if is_crash:
            self._loss_epoch = self.monitor.latest_state.epoch
            self.stop_process(host)
        elif self._count_epochs_since(self._loss_epoch) < DETECTION_EPOCHS:
            self._retired_hosts.remove(host)
        else:
            self._leaving_hosts.add(host)
            self.request_leave(host)

    def _damage_disk(self) -> None:
        """A start recognizes a restored copy and a damaged database, and discards their vote log."""
        if not (host := self._draw_host()) or not self._can_spare_vote(host):
            return
        damage = self._generator.choice(("empty", "restored", "vote_log", "snapshots"))
        self._record_event(host, "damage_disk", damage=damage)
        self.stop_process(host)
        self.monitor.record_disk_loss(host)
        if damage == "snapshots":
            host.disk.snapshots.clear()
        else:
            host.disk.restore_backup({"empty": MemoryStore(), "restored": host.backup}.get(damage, host.disk))
            Archive(self.rules, host.disk).write_values({LOG_KEY: None, NONCE_KEY: None})
            self._loss_epoch = self.monitor.latest_state.epoch
        self._return_times[host] = self.scheduler.now + self._draw_duration()

    def _steer_training(self) -> None:
        sequence_count = self._generator.choice((1, 4)) * self.config.run.training.get_sequence_count()
        changes = ChangeTraining(sequence_count), ChangeTraining(is_paused=True), ChangeTraining(is_paused=False)
        self._changes.append(change := self._generator.choice(changes))
        self._record_event(self.hosts[0], "steer", change=change)

    def _expire_account(self) -> None:
        """A host is suspended or stopped until a newcomer can take its node id."""
        if not (host := self._draw_host()) or not self._can_spare_vote(host) or self._list_public_hosts() == [host]:
            return
        self._record_event(host, "expire_account")
        self._generator.choice((self._suspend_host, self.stop_process))(host)
        self._run_epochs(2 * self.config.run.mesh.era_epochs + EXPIRY_MARGIN_EPOCHS + 24)
        self._join_mesh()
        self._run_epochs(16)
        self._return_times[host] = self.scheduler.now

    # The invariant

    def _check_invariant(self) -> None:
        first_epoch = self.monitor.latest_state.epoch + DETECTION_EPOCHS
        while (failure := self._explain_failure(first_epoch)) and self._count_epochs_since(
            first_epoch
        ) < RECOVERY_EPOCHS:
            if not self._run_epochs(1):
                self._resume_indispensable_hosts()  # A block that was proposed before a pause can register one.
                self._follow_advice()
                if not self.run_to_epoch(self.monitor.latest_state.epoch + 1):
                    return
            if self._count_epochs_since(first_epoch) % ADVICE_INTERVAL_EPOCHS == 0:
                self._follow_advice()
        if failure:
            self.monitor.add_violation("recovery", failure)

    def _explain_failure(self, first_epoch: int) -> str | None:
        epoch = self.monitor.latest_state.epoch
        running = [host for host in self.hosts if host.is_running]
        epochs = range(max(first_epoch, epoch - MERGE_WINDOW_EPOCHS) + 1, epoch + 1)
        self._vote_epochs |= dict.fromkeys(filter(self._is_voting, running), epoch)
        if indices := [host.index for host in running if self._vote_epochs.get(host) not in epochs]:
            return f"hosts {indices} do not vote"
        merging_count = sum(bool(list_merged_groups(self.monitor.chain[index].entry.manifest)) for index in epochs)
        if merging_count < MIN_MERGING_BLOCKS:
            return f"{merging_count} of the latest {MERGE_WINDOW_EPOCHS} blocks merge an update"
        return None

    def _follow_advice(self) -> None:
        """Restart with `--peer` each node that has the address of no running public node, if its status says so."""
        contacts = tuple(
            Contact(host.settings.key.transport_key, host.link.address) for host in self._list_public_hosts()
        )
        for host in self.hosts:
            if not host.process or "--peer" not in (host.process.core.get_status().stall_reason or ""):
                continue
            known_keys = {host.settings.key.transport_key, *host.process.endpoint.list_contacts()}
            if known_keys.isdisjoint(contact.transport_key for contact in contacts):
                self._record_event(host, "name_peer")
                host.settings = dataclasses.replace(host.settings, bootstrap_peers=contacts)
                self.restart_process(host, "intact")

    def _is_voting(self, host: Host) -> bool:
        """A certificate names only the fastest quorum, but each vote is in a log."""
        log = self._read_vote_log(host)
        return (
            self._is_registered(host)
            and log is not None
            and log.epoch >= self.monitor.latest_state.epoch
            and max(log.prepared_view, log.lock_view) >= 0
        )

    # Shared by the events

    def _run_epochs(self, epoch_count: int) -> bool:
        """Return False if the mesh pauses first."""
        first_epoch = self.monitor.latest_state.epoch
        while (count := self._count_epochs_since(first_epoch)) < epoch_count:
            if not self.run_until(lambda: self._count_epochs_since(first_epoch) > count, ADVICE_DELAY_SECONDS):
                return False
        return True

    def _draw_duration(self) -> float:
        return self._generator.uniform(0, self._generator.choice((3, 30, 120)))

    def _list_available_hosts(self) -> list[Host]:
        return [host for host in self.hosts if host not in self._return_times and host not in self._retired_hosts]

    def _list_public_hosts(self) -> list[Host]:
        return [host for host in self.hosts if host.is_running and not host.link.is_outbound_only]

    def _draw_host(self) -> Host | None:
        hosts = self._list_available_hosts()
        weights = [1 if host.link.is_outbound_only else 3 for host in hosts]
        return self._generator.choices(hosts, weights)[0] if hosts else None

    def _draw_absent_hosts(self, event: str) -> list[Host]:
        generator, hosts = self._generator, self._list_available_hosts()
        if not hosts or (event == "interrupt" and self._count_epochs_since(self._loss_epoch) < DETECTION_EPOCHS):
            return []
        public_hosts = [host for host in hosts if not host.link.is_outbound_only]
        samples = [generator.sample(hosts, count) for count in (1, generator.randint(1, len(hosts)))]
        hosts = generator.choice((hosts, public_hosts, hosts[-1:], *samples))
        for host in hosts:
            self._return_times[host] = self.scheduler.now + self._draw_duration()
            self._record_event(host, event)
        return hosts

    def _suspend_host(self, host: Host) -> None:
        self._suspended_hosts.add(host)
        self.monitor.pauses.add_outage(self.scheduler.now, host, "suspension", [host.name])
        self.set_paused(host, True)

    def _resume_host(self, host: Host) -> None:
        self._return_times.pop(host, None)
        self._record_event(host, "resume")
        if host in self._suspended_hosts:
            self._suspended_hosts.remove(host)
            self.monitor.pauses.remove_outage(self.scheduler.now, host)
            self.set_paused(host, False)
        else:
            self.start_process(host)

    def _can_spare_vote(self, host: Host) -> bool:
        """A departure that is already signed cannot take the loss into account."""
        lost_hosts = {other for other in self.hosts if self._read_vote_log(other) is None}
        lost_hosts |= {host, *filter(self._is_registered, self._retired_hosts)}
        has_departure = bool(self._leaving_hosts) or any(
            other.is_leaving and self._count_epochs_since(epoch) < DETECTION_EPOCHS
            for other, epoch in self._stop_epochs.items()
        )
        return not has_departure and has_live_quorum(len(self.monitor.latest_state.registry), len(lost_hosts))

    def _submit_steering(self) -> None:
        state = self.monitor.latest_state
        if state.steering_count == len(self._changes) or state.epoch == self._steered_epoch:
            return
        steering = Steering(state.steering_count + 1, 0, self._changes[state.steering_count])
        signature = self._admission_key.sign_message(build_steering_message(self.genesis.run_id, steering))
        if (host := self._draw_host()) and (process := host.process):
            self._steered_epoch = state.epoch
            process.core.membership.submit_operations([replace(steering, signatures=((0, signature),))])
            process.clock.call_later(0, process.core.apply_effects)

    def _is_registered(self, host: Host) -> bool:
        state = self.monitor.latest_state
        return state.find_node_id(host.settings.key.transport_key) in state.registry

    def _read_vote_log(self, host: Host) -> VoteLog | None:
        return Archive(self.rules, host.disk).read_value(LOG_KEY, VoteLog)

    def _count_epochs_since(self, epoch: int) -> int:
        return self.monitor.latest_state.epoch - epoch

    def _record_event(self, host: Host, event: str, **fields: object) -> None:
        self.monitor.record_event(
            host, "injected", {"event": event, "epoch": self.monitor.latest_state.epoch, **fields}
        )
