"""The record of a run: one JSON object per line, appended by a machine's launcher and by its node processes."""

import collections
import gzip
import operator
import os
import shutil
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, TypeAlias, TypeVar, cast

import msgspec

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import LedgerEntry
from loom_mesh.testbed.hosts import HostTable
from loom_mesh.testbed.scenario import DiskState, Scenario

TrafficSource: TypeAlias = Literal["kernel", "process"]
StopReason: TypeAlias = Literal["killed", "left", "exited", "run_ended", "machine_failed"]


class Observation(msgspec.Struct, frozen=True, tag=True, omit_defaults=True, gc=False):
    time: float  # Seconds since the start of the run. It does not depend on the machines' wall clocks.


class MachineStarted(Observation, frozen=True):
    monotonic_time: float
    machine_index: int
    machine_count: int
    core_count: int
    traffic_source: TrafficSource
    run_id: str
    scenario: Scenario
    genesis: Genesis | None  # Only from machine 0.
    version: Literal[3]


class MachineFinished(Observation, frozen=True):
    machine_index: int
    router_lag_seconds: float


class Counters(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """IP bytes on a node's link, counted outside the node."""

    sent_bytes: int
    received_bytes: int
    flood_bytes: int = 0  # The part of `received_bytes` that came from flooding nodes.


class NodeStarted(Observation, frozen=True):
    node: str
    slot: int
    generation: int
    is_hostile: bool
    disk: DiskState
    counters: Counters


class NodeLoaded(Observation, frozen=True):
    node: str
    epoch: int  # The finalized epoch that the node found on its disk.


class NodeStopped(Observation, frozen=True):
    node: str
    reason: StopReason
    counters: Counters | None = None
    cpu_seconds: float = 0.0
    log_tail: str = ""
    cpu_wait_seconds: float = 0.0  # For which the node's event loop was ready to run, but had no core.


class NodePaused(Observation, frozen=True):
    node: str
    is_paused: bool


class Finalized(Observation, frozen=True):
    node: str
    epoch: int
    hash: str
    is_live: bool
    counters: Counters
    payload_bytes: int  # The node's own total since its start.


class WindowStarted(Observation, frozen=True):
    """The node began its next traffic window on the certificate of `epoch`, before it had applied that epoch."""

    node: str
    epoch: int
    counters: Counters


class WindowItemized(Observation, frozen=True):
    """The node's own account of a window near the cap, in bytes by message class."""

    node: str
    epoch: int
    cap_share: float  # Without the renewals of a pause.
    roles: tuple[str, ...]
    sent_bytes: dict[str, int]
    received_bytes: dict[str, int]


class TaskStarted(Observation, frozen=True):
    node: str
    epoch: int
    base_epoch: int


class TaskFinished(Observation, frozen=True):
    node: str
    epoch: int
    seconds: float
    in_time: bool


class HashReported(Observation, frozen=True):
    """An answer of the HTTP API."""

    node: str
    epoch: int
    hash: str


class EntryFetched(Observation, frozen=True):
    node: str
    epoch: int
    entry: LedgerEntry


class SignerProbed(Observation, frozen=True):
    """Whether a signer of a new certificate served that epoch's delta."""

    node: str
    epoch: int
    is_served: bool


class HoldingsProbed(Observation, frozen=True):
    """The epochs whose block and delta a node delivered at the end of the run, as inclusive ranges."""

    node: str
    epoch_ranges: tuple[tuple[int, int], ...]  # From its disk.
    restored_ranges: tuple[tuple[int, int], ...] = ()  # After it had fetched or recomputed the delta on request.
    unrestored_epoch: int | None = None  # The first epoch for which such a request failed.


class FaultChanged(Observation, frozen=True):
    fault_index: int
    is_active: bool
    slots: tuple[int, ...]


class ResourcesSampled(Observation, frozen=True):
    node: str
    epoch: int
    private_bytes: int  # Includes freed memory that the allocator keeps.
    python_block_count: int  # Live allocations, so a leak shows here first.
    task_count: int
    thread_count: int
    descriptor_count: int


class MachineSampled(Observation, frozen=True):
    """The load since the previous sample."""

    machine_index: int
    epoch: int
    busy_cores: dict[str, float]  # By kind of process.
    cpu_wait_share: float
    used_memory_bytes: int


class LossMeasured(Observation, frozen=True):
    """For the log of a running mesh."""

    epoch: int
    loss: float


class WeightsEvaluated(Observation, frozen=True):
    validation_losses: dict[int, float]  # By epoch, as far as weights could be fetched.
    failure: str | None


class ChainEvaluated(Observation, frozen=True):
    bigram_loss: float
    task_seconds: float  # One task on an idle core.
    first_epoch: int
    last_replayed_epoch: int
    replayed_update_count: int
    replay_failures: tuple[str, ...]


AnyObservation: TypeAlias = (
    MachineStarted
    | MachineFinished
    | NodeStarted
    | NodeLoaded
    | NodeStopped
    | NodePaused
    | Finalized
    | WindowStarted
    | WindowItemized
    | TaskStarted
    | TaskFinished
    | HashReported
    | EntryFetched
    | SignerProbed
    | HoldingsProbed
    | FaultChanged
    | ResourcesSampled
    | MachineSampled
    | LossMeasured
    | WeightsEvaluated
    | ChainEvaluated
)
Selected = TypeVar("Selected", bound=Observation)
_DECODER: msgspec.json.Decoder[AnyObservation] = msgspec.json.Decoder(AnyObservation)


class History:
    """The observations of all machines, in order of time."""

    def __init__(self, observations: Iterable[Observation]) -> None:
        self.observations: list[Observation] = []
        self._by_type = collections.defaultdict[type, list[Observation]](list)
        self.append_observations(observations)
        self.hostile_nodes = {start.node for start in self.select_all(NodeStarted) if start.is_hostile}
        machines = self.select_all(MachineStarted)
        if len(run_ids := {machine.run_id for machine in machines}) > 1:
            raise ValueError(f"the history files belong to different runs: {sorted(run_ids)}")
        genesis = next((machine.genesis for machine in machines if machine.genesis), None)
        if genesis is None:
            raise ValueError("the history of machine 0, which holds the genesis, is missing")
        if genesis.run_id.hex() not in run_ids:
            raise ValueError(
                f"the history has run_id={machines[0].run_id}, but this release derives {genesis.run_id.hex()} from "
                "its genesis; check it with the release that recorded it"
            )
        self.genesis, self.scenario = genesis, machines[0].scenario
        self.hosts = HostTable(self.scenario)

    def append_observations(self, observations: Iterable[Observation]) -> None:
        """They follow the earlier ones, whatever their times."""
        self.observations += (appended := sorted(observations, key=operator.attrgetter("time")))
        for observation in appended:
            self._by_type[type(observation)].append(observation)

    def select_types(self, *observation_types: type[Observation]) -> list[Observation]:
        type_set = set(observation_types)
        return [item for item in self.observations if type(item) in type_set]

    def select_all(self, observation_type: type[Selected]) -> list[Selected]:
        return cast(list[Selected], self._by_type.get(observation_type, []))

    def select_honest(self, observation_type: type[Selected]) -> list[Selected]:
        selected = self.select_all(observation_type)
        return [item for item in selected if getattr(item, "node", None) not in self.hostile_nodes]

    def collect_losses(self) -> dict[int, float]:
        evaluations = self.select_all(WeightsEvaluated)
        return dict(sorted(pair for item in evaluations for pair in item.validation_losses.items()))

    def find_nodes(self, slots: Iterable[int]) -> set[str]:
        """Return every identity that ran on one of `slots`."""
        slot_set = set(slots)
        return {start.node for start in self.select_all(NodeStarted) if start.slot in slot_set}


class HistoryFile:
    """One machine's history. Each line is one `write` in append mode, so forked processes can share the file."""

    def __init__(self, directory: Path, machine_index: int) -> None:
        self.path = directory / f"history-{machine_index}.jsonl"
        self.origin = time.monotonic()
        self._descriptor = os.open(self.path, os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o644)
        self._read_offset = 0
        if os.fstat(self._descriptor).st_size:
            os.write(self._descriptor, b"\n")  # Ends a line that a crash cut short.

    def get_time(self) -> float:
        return round(time.monotonic() - self.origin, 4)

    def append_observation(self, observation: Observation) -> None:
        os.write(self._descriptor, msgspec.json.encode(observation) + b"\n")

    def read_new_observations(self) -> list[AnyObservation]:
        data = os.pread(self._descriptor, os.fstat(self._descriptor).st_size - self._read_offset, self._read_offset)
        data = data[: data.rfind(b"\n") + 1]
        self._read_offset += len(data)
        return _decode_lines(data.splitlines(), self.path)

    def compress_file(self) -> None:
        with self.path.open("rb") as source, gzip.open(f"{self.path}.gz", "wb", compresslevel=6) as target:
            shutil.copyfileobj(source, target)
        self.path.unlink()

    def close(self) -> None:
        os.close(self._descriptor)


def _decode_lines(lines: Iterable[bytes], path: Path) -> list[AnyObservation]:
    observations = []
    for line in filter(bytes.strip, lines):
        try:
            observations.append(_DECODER.decode(line))
        except msgspec.DecodeError as error:
            if "truncated" not in str(error):
                raise ValueError(f"{path} has an invalid line {line[:60]!r}: {error}") from None
    return observations


def decode_compressed_lines(content: bytes, path: Path) -> list[AnyObservation]:
    return _decode_lines(_decompress_content(content, path).splitlines(), path)


def _decompress_content(content: bytes, path: Path) -> bytes:
    try:
        return gzip.decompress(content)
    except (EOFError, gzip.BadGzipFile) as error:
        raise ValueError(f"{path} is damaged: {error}") from None


def read_history(paths: Iterable[Path]) -> History:
    """Merge history files, and those anywhere below directories. A line that is in several copies counts once."""
    copies = collections.defaultdict[str, list[Path]](list)  # By the machine's file name.
    for path in paths:
        if not (files := sorted(path.rglob("history-*.jsonl*")) if path.is_dir() else [path]):
            raise FileNotFoundError(f"{path} holds no history-*.jsonl or history-*.jsonl.gz file")
        for file in files:
            copies[file.name.removesuffix(".gz")].append(file)
    observations: list[Observation] = []
    for files in copies.values():
        seen_lines: set[bytes] = set()
        for file in files:
            content = file.read_bytes()
            lines = (_decompress_content(content, file) if file.suffix == ".gz" else content).splitlines()
            observations += _decode_lines((line for line in lines if line not in seen_lines), file)
            seen_lines.update(lines if len(files) > 1 else ())
    return History(observations)
