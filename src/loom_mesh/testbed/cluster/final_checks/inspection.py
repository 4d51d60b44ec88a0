"""The steps of one machine from the last epoch to the report."""

import contextlib
import gc
import gzip
import math
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from loom_mesh.api.http_client import ApiError
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.bigram import compute_bigram_loss
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.testbed.checker.history import (
    ChainEvaluated,
    History,
    MachineFinished,
    Observation,
    WeightsEvaluated,
    decode_compressed_lines,
    read_history,
)
from loom_mesh.testbed.checker.recorded_chain import RecordedChain, build_chain
from loom_mesh.testbed.checker.report import Report, build_report
from loom_mesh.testbed.cluster.final_checks.holdings import HoldingsProbe
from loom_mesh.testbed.cluster.final_checks.published_files import PublishedFiles, serve_files
from loom_mesh.testbed.cluster.final_checks.replay import ReplayedUpdate, ShareRecords, compare_updates, replay_groups
from loom_mesh.testbed.cluster.final_checks.shares import Share, divide_replay
from loom_mesh.testbed.cluster.final_checks.weights import evaluate_weights
from loom_mesh.testbed.cluster.live_log import LiveLog
from loom_mesh.testbed.cluster.node_image import NodeImage
from loom_mesh.testbed.cluster.observer import Observer
from loom_mesh.testbed.cluster.supervisor import Node, Supervisor
from loom_mesh.testbed.emulation.processes import run_in_background
from loom_mesh.testbed.emulation.router import PROGRESS_INTERVAL_SECONDS
from loom_mesh.testbed.emulation.tunnel import Phase

PROBE_REDUNDANCY = 1.2  # All machines but one ask this many times the f + 1 nodes that P1 requires.
PROBE_TIMEOUT_SECONDS_PER_EPOCH = 0.25
DOWNLOAD_THREAD_COUNT = 8
COLLECTED_DIRECTORY_NAME = "collected"
# A machine's history up to its replay, the updates that it replayed, and the rest of its history.
HISTORY_NAME, UPDATES_NAME, EPILOGUE_NAME = "history", "updates", "epilogue"


class Inspection:
    def __init__(
        self,
        image: NodeImage,
        supervisor: Supervisor,
        observer: Observer,
        log: LiveLog,
        wait_until: Callable[[Callable[[], bool], float], None],
        core_count: int,
    ) -> None:
        self._image, self._supervisor, self._observer, self._log = image, supervisor, observer, log
        self._network, self._history, self._progress = image.network, image.history, image.network.progress
        self._wait_until, self._core_count, self._index = wait_until, core_count, image.network.machine_index
        self._share: Share | None = None
        self._records: ShareRecords | None = None
        self._own_chain: RecordedChain | None = None

    def probe_nodes(self) -> None:
        """Ask the nodes for what P1 promises, and for the records that this machine replays."""
        self._progress.local.chain_epoch = self._observer.state.epoch
        self._progress.local.phase = Phase.SETTLED
        probe = self._create_probe()
        probe.probe_disks(self._core_count, max_node_count=1)
        with contextlib.ExitStack() as cleanup:
            if probe.count_min_copies():  # That node rebuilds old weights on one core while the others are probed.
                cleanup.enter_context(run_in_background(lambda: self._complete_probe(probe)))
            else:
                self._complete_probe(probe)
            source, self._share = probe.find_largest_holder(), self._select_share()
            self._records = self._download_records(source, self._share) if source and self._share else None
            if self._network.machine_count > 1 and not (self._index or self._share):  # The others download meanwhile.
                self._own_chain = build_chain(read_history([self._history.path]))

    def finish_run(self, output_directory: Path) -> Report | None:
        """Stop the nodes and replay. Return the report on the first of several machines."""
        self._progress.local.phase = Phase.PROBED
        self._wait_for_machines(Phase.PROBED)
        self._supervisor.kill_nodes(self._supervisor.nodes.values(), "run_ended")
        self._image.close()
        with serve_files(self._network) as files, contextlib.ExitStack() as cleanup:
            if has_peers := self._network.machine_count > 1:
                files.publish_file(HISTORY_NAME, gzip.compress(self._history.path.read_bytes(), compresslevel=3))
            epilogue = [*self._replay_share(files)]
            lag_seconds = round(self._network.state.max_lag_seconds.value, 4)
            epilogue.append(MachineFinished(self._history.get_time(), self._index, lag_seconds))
            for observation in epilogue:
                self._history.append_observation(observation)
            files.publish_file(EPILOGUE_NAME, gzip.compress(msgspec.json.Encoder().encode_lines(epilogue)))
            if has_peers and not self._index:
                gc.disable()  # Each collection would traverse the lists of millions of observations.
                cleanup.callback(gc.enable)
                return self._collect_report(files, output_directory / COLLECTED_DIRECTORY_NAME)
            while has_peers and not self._is_released():
                time.sleep(PROGRESS_INTERVAL_SECONDS)
        return None

    def _is_released(self) -> bool:
        """Return whether no machine will ask for this one's files."""
        progress, share = self._progress, self._share
        if progress.is_alive(0) and progress.machines[0].phase >= Phase.SETTLING:
            return progress.phase == Phase.COLLECTED
        return share is None or share.machines[0] == self._index or not progress.is_alive(share.machines[0])

    def _get_timeout_seconds(self) -> float:
        probe_seconds = PROBE_TIMEOUT_SECONDS_PER_EPOCH * self._observer.state.epoch
        return self._image.population.stall_timeout_seconds + probe_seconds

    def _wait_for_machines(self, phase: Phase) -> None:
        self._wait_until(lambda: self._progress.has_all_reached(phase), self._get_timeout_seconds())

    def _count_required_servers(self) -> int:
        return self._observer.max_registry_size // 3 + 1

    def _create_probe(self) -> HoldingsProbe:
        server_share = min(1, PROBE_REDUNDANCY / max(1, self._network.machine_count - 1))
        server_count = math.ceil(server_share * self._count_required_servers())
        self._log.log_event(f"downloading every epoch from {server_count} nodes")
        return HoldingsProbe(self._observer, self._supervisor, self._history, server_count)

    def _complete_probe(self, probe: HoldingsProbe) -> None:
        """It may run in a child process, so it follows no events."""
        progress = self._progress
        probe.probe_disks(self._core_count)
        progress.local.copy_count = copy_count = probe.count_min_copies()
        progress.local.phase = Phase.COUNTED
        self._log.log_event(f"the disks hold {copy_count} of these {probe.server_count} copies of every epoch")

        def needs_restorations() -> bool:
            machines = [machine for index, machine in enumerate(progress.machines) if progress.is_alive(index)]
            total_count = sum(item.copy_count for item in machines if item.chain_epoch >= progress.local.chain_epoch)
            return copy_count < probe.server_count and total_count < self._count_required_servers()

        deadline = time.monotonic() + self._get_timeout_seconds()
        while needs_restorations() and not progress.has_all_reached(Phase.COUNTED) and time.monotonic() < deadline:
            time.sleep(PROGRESS_INTERVAL_SECONDS)
        probe.record_holdings(needs_restorations())

    def _select_share(self) -> Share | None:
        """The machines that have the whole chain derive the same shares."""
        self._wait_for_machines(Phase.SETTLED)
        progress, last_epoch = self._progress, max(machine.chain_epoch for machine in self._progress.machines)
        machines = [
            index
            for index, machine in enumerate(progress.machines)
            if machine.chain_epoch == last_epoch and progress.is_alive(index)
        ]
        shares = divide_replay(self._observer.era_starts, last_epoch, machines) if self._index in machines else []
        return next((share for share in shares if self._index in share.machines), None)

    def _download_records(self, source: Node, share: Share) -> ShareRecords | None:
        """Also evaluate this machine's part of the share's weights. The node rebuilds all weights in one pass."""
        scenario, position = self._image.population.scenario, share.machines.index(self._index)
        entries = list(map(self._observer.read_entry, range(1, self._progress.local.chain_epoch + 1)))
        last_epochs = len(entries), max((entry.block.epoch for entry in entries if entry.manifest), default=0)
        epochs = [epoch for epoch in share.epochs if scenario.is_validated(epoch) or epoch in last_epochs]
        blocks = [entries[epoch - 1].block for epoch in epochs[position :: len(share.machines)]]
        self._log.log_event(f"downloading the records of epochs {share.epochs[0]} to {share.epochs[-1]}")
        records, includes_genesis = ShareRecords(self._image, entries, share.epochs), 1 in share.epochs and not position
        try:
            with self._observer.connect_node(source) as url:
                records.download_records(url, is_comparing=not position)
                evaluation = evaluate_weights(self._image, url, blocks, includes_genesis, self._core_count)
        except (ApiError, ChainError) as error:
            failure = f"{source.name} did not serve the records for the replay: {error}"
            self._history.append_observation(WeightsEvaluated(self._history.get_time(), {}, failure))
            return None
        self._history.append_observation(evaluation)
        return records

    def _replay_share(self, files: PublishedFiles) -> Iterator[Observation]:
        share, records = self._share, self._records
        if not (share and records):
            files.publish_file(UPDATES_NAME, b"")
            return
        position, team_size = share.machines.index(self._index), len(share.machines)
        self._log.log_event(f"replaying every update of these epochs, on {team_size} machine{'s' * (team_size > 1)}")
        updates = replay_groups(records, position, team_size, self._core_count)
        files.publish_file(UPDATES_NAME, msgspec.msgpack.encode(updates))
        if position:
            return
        for machine_index in share.machines[1:]:
            if content := files.download_file(machine_index, UPDATES_NAME):
                updates += msgspec.msgpack.decode(content, type=list[ReplayedUpdate])
        verification, config = compare_updates(records, updates), self._image.population.genesis.config
        dataset = open_dataset(config.data, config.model.vocabulary_size)
        bigram_loss = compute_bigram_loss(dataset, config.model.vocabulary_size, config.model.sequence_length)
        self._log.log_event(f"{verification.update_count} updates replayed, {len(verification.failures)} failures")
        yield ChainEvaluated(
            time=self._history.get_time(),
            bigram_loss=round(bigram_loss, 5),
            task_seconds=self._image.task_seconds,
            first_epoch=share.epochs.start,
            last_replayed_epoch=verification.last_epoch,
            replayed_update_count=verification.update_count,
            replay_failures=tuple(f"epoch {failure.epoch}: {failure.reason}" for failure in verification.failures),
        )

    def _collect_report(self, files: PublishedFiles, directory: Path) -> Report:
        """Check the histories while the other machines replay, and keep them in `directory`."""
        directory.mkdir(exist_ok=True)

        def collect_observations(name: str, mode: str) -> Iterator[Observation]:
            machines = range(self._network.machine_count)
            with ThreadPoolExecutor(DOWNLOAD_THREAD_COUNT) as pool:
                for index, content in enumerate(pool.map(lambda index: files.download_file(index, name), machines)):
                    if content is None:
                        self._log.log_event(f"machine {index} did not deliver its {name}")
                        continue
                    with (path := directory / f"history-{index}.jsonl.gz").open(mode) as file:
                        file.write(content)
                    yield from decode_compressed_lines(content, path)

        def collect_replays() -> list[Observation]:
            observations = list(collect_observations(EPILOGUE_NAME, "ab"))
            self._progress.local.phase = Phase.COLLECTED
            self._log.log_event(f"all other machines can be released; {directory} has their histories and replays")
            time.sleep(3 * PROGRESS_INTERVAL_SECONDS)  # The router repeats the status.
            return observations

        self._log.log_event("collecting the histories")
        history = History(collect_observations(HISTORY_NAME, "wb"))
        self._log.log_event(f"checking {len(history.observations):,} observations while the other machines replay")
        with ThreadPoolExecutor(1) as pool:
            return build_report(history, pool.submit(collect_replays).result, self._own_chain)
