"""Polls the sources, chooses one for each download, and presents the replica to the API as a node.

The tip counts as the latest epoch while some source's confirmation of it is recent. Any source can confirm it, but not
with an epoch that the observer has passed, or that lies well behind the claim of another source that works.
"""

import contextlib
import functools
import logging
import math
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence

from loom_mesh.api.history import RetiredRunView
from loom_mesh.api.http_client import ApiError, limit_request_time
from loom_mesh.api.remote_node import REBUILD_BYTES_PER_SECOND
from loom_mesh.api.status import NodeStatus, Phase
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.errors import ChainError, CorruptRecordError
from loom_mesh.learning.data.config import DataError
from loom_mesh.observer import clock
from loom_mesh.observer.download_timeout import DownloadTimeout
from loom_mesh.observer.old_weights import OldWeights
from loom_mesh.observer.progress import POLL_INTERVAL_SECONDS, Progress
from loom_mesh.observer.replica import Replica
from loom_mesh.observer.sources import MAX_BACKOFF_SECONDS, Claim, Source, select_source, sort_for_old_epoch

logger = logging.getLogger(__name__)

MAX_LIVE_LAG_EPOCHS = 2
MAX_REQUESTED_EPOCH_COUNT = 64
GAP_KEY = "gap_end_epoch"
_SUCCESSOR_ADVICE = "get the successor's run id from the operator, and observe it in a new --data-directory"


class Follower:
    """Each of `list_loops` needs a thread. The methods of a `NodeView` never block."""

    def __init__(self, replica: Replica, sources: Sequence[Source], keeps_history: bool, max_gap_epochs: int) -> None:
        """Passing more than `max_gap_epochs` epochs without being caught up leaves a gap in the observed losses."""
        self._replica, self.sources, self.archive = replica, sources, replica.archive
        self.stop_requested, self._has_claim, self._has_request = (threading.Event() for _ in range(3))
        self._progress = Progress(self.archive.rules.genesis.plan, replica.state)
        self._local_error: str | None = None
        self._requested_epochs: dict[tuple[int, bool], None] = {}  # With `needs_delta`, in the order of arrival.
        self._failure_times: dict[int, float] = {}  # By old epoch.
        self._history_epoch = 0 if keeps_history else None  # All earlier epochs are stored.
        self._tip_timeout, self._history_timeout = DownloadTimeout(len(sources)), DownloadTimeout(len(sources))
        self.old_weights = OldWeights(replica, sources, self._get_download_seconds)
        self._max_gap_epochs, self._missed_epoch_count = max_gap_epochs, 0
        try:
            self.gap_end_epoch = self.archive.read_value(GAP_KEY, int) or 0
        except CorruptRecordError:
            self.gap_end_epoch = replica.tip.state.epoch

    @property
    def tip(self) -> Tip:
        return self._replica.tip

    def is_trusted(self) -> bool:
        return self._replica.is_trusted()

    def request_stop(self) -> None:
        for event in (self.stop_requested, self._has_claim, self._has_request):
            event.set()

    def list_loops(self) -> list[Callable[[], None]]:
        polls = (functools.partial(self._repeat_polls, source) for source in self.sources)
        return [self.follow_tip, self.fetch_history, *polls]

    def follow_tip(self) -> None:
        self._repeat_steps(self.advance_tip, self._has_claim)

    def fetch_history(self) -> None:
        self._repeat_steps(self.advance_history, self._has_request)

    def poll_source(self, source: Source) -> None:
        """Read its claim, and after the end of the run its late proofs, which may differ between the sources."""
        if source.polls.is_active():
            return
        with self._report_local_errors(), source.polls.record_errors():
            request_time, verified_epoch = clock.get_time(), self._replica.state.epoch
            # No download tests the claim of a demoted source soon, so it may be false.
            others = (item for item in self.sources if item is not source and item.demotion_end_time <= request_time)
            min_epoch = max(verified_epoch, _find_latest_claim(others) - MAX_LIVE_LAG_EPOCHS)
            source.claim = claim = self._fetch_consistent_claim(source)
            if claim.is_caught_up and claim.finalized_epoch >= min_epoch:
                source.record_confirmation(claim, request_time, self._progress.get_validity_seconds())
            if claim.finalized_epoch == self.tip.state.epoch == self._replica.get_next_epoch() - 1:
                if not source.downloads.is_active():  # It has nothing to deliver, so its failure is over.
                    source.downloads.error = None
                if self.tip.state.is_finished:
                    with limit_request_time(self._get_download_seconds()):
                        self._replica.fetch_late_proofs(source)
                    self._local_error = None
            source.polls.record_success()
        self._has_claim.set()

    def advance_tip(self) -> bool:
        """Take one step with the source that delivers best. Return False if no step is due at once."""
        replica, progress, tip, was_caught_up = self._replica, self._progress, self.tip, self._is_caught_up()
        progress.record_lag(max(0, _find_latest_claim(self.sources) - tip.state.epoch), was_caught_up)
        min_epoch, next_epoch = replica.get_required_epoch(), replica.get_next_epoch()
        usable = [item for item in self.sources if item.claimed_epoch >= min_epoch and not item.downloads.is_active()]
        source = select_source(usable, next_epoch, progress.measure_idle_seconds(), progress.get_validity_seconds())
        if source is None or (claimed_epoch := source.claimed_epoch) < next_epoch:
            return False
        with self._report_local_errors():
            with source.measure_download(), self._tip_timeout.limit_download(source, self._get_download_seconds()):
                replica.advance_chain(source, claimed_epoch)
                if self.tip is not tip:  # A valid entry may still have an invalid delta, or need slow weights.
                    self._tip_timeout.record_progress()
                    source.downloads.record_success()
                    self._local_error = None
                    self._record_advance(tip, was_caught_up, claimed_epoch)
            return True
        return False

    def advance_history(self) -> bool:
        """Fetch one old epoch that a client has requested, or else that the whole history lacks."""
        if request := next(iter(self._requested_epochs.copy()), None):
            self._fetch_old_epoch(*request)
            del self._requested_epochs[request]
            return True
        if (epoch := self._history_epoch) is None or epoch > self.tip.state.epoch or not self._is_caught_up():
            return False
        if self._replica.has_epoch(epoch) or (self._may_fetch(epoch) and self._fetch_old_epoch(epoch, True)):
            self._history_epoch = epoch + 1
        return self._history_epoch != epoch

    def fetch_epoch(self, epoch: int, needs_delta: bool) -> bool:
        if may_fetch := self._may_fetch(epoch):
            if len(self._requested_epochs) < MAX_REQUESTED_EPOCH_COUNT:
                self._requested_epochs[epoch, needs_delta] = None
            self._has_request.set()
        return may_fetch

    def find_retired_run(self, run_id: bytes) -> RetiredRunView | None:
        return None

    def get_status(self) -> NodeStatus:
        state, genesis, is_caught_up = self.tip.state, self.archive.rules.genesis, self._is_caught_up()
        phase: Phase = "syncing" if not is_caught_up else "finished" if state.is_finished else "observing"
        confirmation_age_seconds = self._measure_confirmation_age()
        return NodeStatus(
            name="observer",
            node_id=None,
            public_key="",
            run_id=genesis.run_id.hex(),
            phase=phase,
            finalized_epoch=state.epoch,
            finalized_hash=state.block_hash.hex(),
            is_caught_up=is_caught_up,
            is_registered=False,
            registry_size=len(state.registry),
            group=None,
            view=0,
            leader_id=state.assignments[0].get_leader(0),
            votes_held=0,
            votes_needed=compute_quorum(len(state.registry)),
            stall_reason=self._explain_stall(),
            seconds_since_finalization=self._progress.measure_idle_seconds(),
            sync_target_epoch=max(self._replica.state.epoch, _find_latest_claim(self.sources)),
            sync_eta_seconds=None,
            epoch_traffic_bytes=0,
            traffic_cap_bytes=genesis.plan.traffic_cap_bytes,
            sent_bytes=0,
            received_bytes=0,
            payload_bytes=0,
            credit=0,
            credit_refusals={},
            pending_audit_count=len(state.audits.pending),
            inherited_audit_alarms=tuple(genesis.describe_inherited_alarms()),
            audit_alarm_epochs=[case.epoch for case in state.audits.alarms],
            dropped_audit_count=state.audits.dropped_count,
            abandoned_audit_epochs=state.audits.abandoned_epochs,
            has_task=state.assignments[0].has_task,
            epoch_seconds=self._progress.estimate_epoch_seconds(),
            lacks_history=self._history_epoch is not None and self._history_epoch < state.epoch - MAX_LIVE_LAG_EPOCHS,
            upgrade_notice=self._explain_succession(),
            is_observer=True,
            source_warnings=self._list_warnings(),
            confirmation_age_seconds=confirmation_age_seconds if confirmation_age_seconds < math.inf else None,
        )

    def _repeat_steps(self, take_step: Callable[[], bool], has_work: threading.Event) -> None:
        while not self.stop_requested.is_set():
            has_work.clear()
            if not take_step():
                has_work.wait(POLL_INTERVAL_SECONDS)

    def _repeat_polls(self, source: Source) -> None:
        while not self.stop_requested.is_set():
            self.poll_source(source)
            self.stop_requested.wait(POLL_INTERVAL_SECONDS)

    @contextlib.contextmanager
    def _report_local_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, DataError) as error:  # The disk or the training data.
            if self._local_error is None:
                logger.warning("%s; retrying", error)
            self._local_error = "this observer cannot read the training data or write to its disk; see its log"

    def _fetch_consistent_claim(self, source: Source) -> Claim:
        """A source that no download uses may still be on another chain."""
        try:
            epoch = (claim := source.fetch_claim()).finalized_epoch
            if (block_hash := self._replica.find_block_hash(epoch)) and block_hash.hex() != claim.finalized_hash:
                hashes = f"it reports hash {claim.finalized_hash}, but this observer has {block_hash.hex()}"
                raise ChainError(epoch, f"{hashes}, so it lies or the run has forked")
        except (ApiError, ChainError):
            source.claim = None
            raise
        return claim

    def _get_download_seconds(self) -> float:
        return (
            self._progress.get_validity_seconds() + self.sources[0].header.checkpoint_bytes / REBUILD_BYTES_PER_SECOND
        )

    def _record_advance(self, previous_tip: Tip, was_caught_up: bool, claimed_epoch: int) -> None:
        state = self.tip.state
        self._progress.record_advance(state, is_live=was_caught_up and state.epoch == claimed_epoch)
        self._missed_epoch_count = (
            (0 if was_caught_up else self._missed_epoch_count) + state.epoch - previous_tip.state.epoch
        )
        if self._missed_epoch_count > self._max_gap_epochs > 0:
            self.gap_end_epoch = state.epoch
            self.archive.write_values({GAP_KEY: state.epoch})

    def _may_fetch(self, epoch: int) -> bool:
        return clock.get_time() > self._failure_times.get(epoch, -math.inf) + MAX_BACKOFF_SECONDS

    def _fetch_old_epoch(self, epoch: int, needs_delta: bool) -> bool:
        """A failure starts no backoff of the source, since a client could then stop the tip."""
        for source in sort_for_old_epoch(self.sources, epoch):
            try:
                with self._history_timeout.limit_download(source, self._get_download_seconds()):
                    self._replica.fetch_old_epoch(source, epoch, needs_delta)
                self._history_timeout.record_progress()
                return True
            except (ApiError, ChainError, OSError) as error:
                logger.warning("cannot fetch epoch %d from %s: %s", epoch, source.name, error)
        recent_times = {item: value for item, value in self._failure_times.items() if not self._may_fetch(item)}
        self._failure_times = recent_times | {epoch: clock.get_time()}
        return False

    def _measure_confirmation_age(self) -> float:
        if self._replica.state.epoch > (epoch := self.tip.state.epoch) + MAX_LIVE_LAG_EPOCHS:
            return math.inf  # The verified chain refutes every confirmation of the tip.
        return clock.get_time() - max(source.get_confirmation_time(epoch) for source in self.sources)

    def _is_caught_up(self) -> bool:
        is_confirmed = self._measure_confirmation_age() < self._progress.get_validity_seconds()
        return self.is_trusted() and self._replica.has_weights and (is_confirmed or self.tip.state.is_finished)

    def _list_warnings(self) -> tuple[str, ...]:
        forks = {item: item.downloads.fork_error for item in self.sources if item.downloads.fork_error}
        errors = filter(None, (source.error for source in self.sources if source not in forks))
        return *(f"{source.name} has shown a fork at {error}" for source, error in forks.items()), *errors

    def _explain_succession(self) -> str | None:
        if upgrade := self.tip.state.upgrade:
            return f"the run has ended; install loom-mesh {upgrade.release}, {_SUCCESSOR_ADVICE}"
        for source in self.sources:
            if source.successor_id:
                return f"{source.name} has left this run for run {source.successor_id}; {_SUCCESSOR_ADVICE}"
        return None

    def _explain_stall(self) -> str | None:
        if self._local_error or (self.tip.state.is_finished and self.is_trusted()):
            return self._local_error
        if self._progress.is_stalled():
            cause = self._explain_idleness()
        elif not self._progress.has_persistent_lag or self._is_caught_up():
            return None
        elif _find_latest_claim(self.sources) > self.tip.state.epoch + MAX_LIVE_LAG_EPOCHS:
            cause = "its sources or its machine supply epochs more slowly than the run finalizes them"
        else:
            cause = "no source confirms that its epoch is the latest"
        if not self.is_trusted():
            cause += "; it serves no epoch until a source proves that its chain contains --trusted-checkpoint"
        return f"this observer's data is stale: {cause}"

    def _explain_idleness(self) -> str:
        epoch, latest = self.tip.state.epoch, max(self.sources, key=lambda item: (not item.error, item.claimed_epoch))
        if latest.claimed_epoch < 0 or latest.error:
            return "no source supplies verified data; the observer retries"
        if latest.claimed_epoch < (required_epoch := self._replica.get_required_epoch()):
            return f"{latest.name} is at epoch {latest.claimed_epoch}, before epoch {required_epoch}"
        if latest.claimed_epoch >= self._replica.get_next_epoch():
            return f"{latest.name} has claimed epoch {latest.claimed_epoch}, whose download is in progress"
        if latest.successor_id:
            return "the run was migrated"
        return f"no source has an epoch after {epoch}; the run has halted, or they are cut off or withhold it"


def _find_latest_claim(sources: Iterable[Source]) -> int:
    """Return the latest epoch that a source without a failure claims, or -1."""
    return max((source.claimed_epoch for source in sources if not source.error), default=-1)
