"""Chooses the source of each download, and presents the replica to the API as a node.

Blocks carry no time. A source is therefore stale when it fails, or supplies no epoch for several usual epoch durations.
"""

import logging
import math
import statistics
import threading
import time
from collections import deque
from collections.abc import Sequence

from loom_mesh.api.history import RetiredRunView
from loom_mesh.api.http_client import ApiError
from loom_mesh.api.remote_node import REBUILD_BYTES_PER_SECOND
from loom_mesh.api.status import STALL_EPOCH_COUNT, NodeStatus, Phase
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.config import DataError
from loom_mesh.observer.download_timeout import DownloadTimeout
from loom_mesh.observer.replica import Replica
from loom_mesh.observer.sources import MAX_BACKOFF_SECONDS, Source

logger = logging.getLogger(__name__)

POLL_INTERVAL_SECONDS = 1.0
MIN_STALE_SECONDS = 15.0
MAX_LIVE_LAG_EPOCHS = 2
MIN_EPOCH_SAMPLE_COUNT = 3
MAX_EPOCH_SAMPLE_COUNT = 16
MAX_REQUESTED_EPOCH_COUNT = 64
_SUCCESSOR_ADVICE = "get the successor's run id from the operator, and observe it in a new --data-directory"


class Follower:
    """`follow_tip` and `fetch_history` each need a thread. The other methods never block."""

    def __init__(self, replica: Replica, sources: Sequence[Source], keeps_history: bool) -> None:
        self._replica, self._sources, self.archive = replica, sources, replica.archive
        self._stop_requested, self._has_request = threading.Event(), threading.Event()
        self._poll_time = self._confirmation_time = -math.inf
        self._progress_time = time.monotonic()
        self._epoch_durations: deque[float] = deque(maxlen=MAX_EPOCH_SAMPLE_COUNT)
        self._local_error: str | None = None
        self._requested_epochs: dict[tuple[int, bool], None] = {}  # With `needs_delta`, in the order of arrival.
        self._failure_times: dict[int, float] = {}  # By old epoch.
        self._history_epoch = 0 if keeps_history else None  # All earlier epochs are stored.
        self._tip_timeout, self._history_timeout = DownloadTimeout(len(sources)), DownloadTimeout(len(sources))

    @property
    def tip(self) -> Tip:
        return self._replica.tip

    def request_stop(self) -> None:
        self._stop_requested.set()
        self._has_request.set()

    def follow_tip(self) -> None:
        while not self._stop_requested.is_set():
            if not self.advance_tip():
                self._stop_requested.wait(POLL_INTERVAL_SECONDS)

    def fetch_history(self) -> None:
        while not self._stop_requested.is_set():
            self._has_request.clear()
            if not self.advance_history():
                self._has_request.wait(POLL_INTERVAL_SECONDS)

    def advance_tip(self) -> bool:
        """Take one step with the source that claims the latest epoch. Return False if no step is due at once."""
        if time.monotonic() >= self._poll_time + POLL_INTERVAL_SECONDS:
            for polled in self._sources:
                polled.poll_claim()
            self._poll_time = time.monotonic()
        replica, tip = self._replica, self.tip
        if (source := self._select_source()) is None:
            return False
        try:
            with source.record_errors(), self._tip_timeout.limit_download(source, self._get_download_seconds()):
                if has_advanced := replica.advance_chain(source):
                    self._tip_timeout.record_progress()
                self._record_step(source, tip, has_advanced)
                return has_advanced
        except (OSError, DataError) as error:  # The disk or the training data.
            if self._local_error is None:
                logger.warning("%s; retrying", error)
            self._local_error = "this observer cannot read the training data or write to its disk; see its log"
            return False
        return True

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
        phase: Phase = "finished" if state.is_finished else "observing" if is_caught_up else "syncing"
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
            seconds_since_finalization=time.monotonic() - self._progress_time,
            sync_target_epoch=max(self._replica.state.epoch, *(source.claimed_epoch for source in self._sources)),
            sync_eta_seconds=None,
            epoch_traffic_bytes=0,
            traffic_cap_bytes=genesis.plan.traffic_cap_bytes,
            sent_bytes=0,
            received_bytes=0,
            payload_bytes=0,
            credit=0,
            credit_refusals={},
            pending_audit_count=len(state.audits.pending),
            audit_alarm_epochs=[case.epoch for case in state.audits.alarms],
            dropped_audit_count=state.audits.dropped_count,
            abandoned_audit_epochs=state.audits.abandoned_epochs,
            has_task=state.assignments[0].has_task,
            epoch_seconds=self._estimate_epoch_seconds(),
            lacks_history=self._history_epoch is not None and self._history_epoch < state.epoch - MAX_LIVE_LAG_EPOCHS,
            upgrade_notice=self._explain_succession(),
            is_observer=True,
            source_warnings=self._list_warnings(),
        )

    def _select_source(self) -> Source | None:
        now, min_epoch = time.monotonic(), max(self._replica.state.epoch, self._replica.get_trusted_epoch())
        is_stale = now > self._progress_time + self._get_stale_seconds()
        tip_epoch = self.tip.state.epoch if self._replica.has_weights else -1

        def rank_source(source: Source) -> tuple[bool, float, int, bool]:
            """A demoted source precedes one with nothing new only if the data is stale."""
            demotion_seconds = max(0, source.demotion_end_time - now)
            is_preferred = source.claimed_epoch > tip_epoch if is_stale else not demotion_seconds
            return is_preferred, -demotion_seconds, source.claimed_epoch, not source.error

        return max((item for item in self._sources if item.claimed_epoch >= min_epoch), key=rank_source, default=None)

    def _get_download_seconds(self) -> float:
        return self._get_stale_seconds() + self._sources[0].header.checkpoint_bytes / REBUILD_BYTES_PER_SECOND

    def _record_step(self, source: Source, previous_tip: Tip, has_advanced: bool) -> None:
        now, epoch = time.monotonic(), self.tip.state.epoch
        if self.tip is not previous_tip:
            if self._is_caught_up() and epoch == source.claimed_epoch:
                self._epoch_durations.append(now - self._progress_time)
            self._progress_time = now
        if self.tip is not previous_tip or not has_advanced:  # A valid entry may still have an invalid delta.
            source.record_success()
            self._local_error = None
            self._confirmation_time = max(self._confirmation_time, source.confirm_epoch(epoch))
            for other in self._sources:
                if other.claimed_epoch == epoch and self.tip is previous_tip:
                    other.record_success()

    def _may_fetch(self, epoch: int) -> bool:
        return time.monotonic() > self._failure_times.get(epoch, -math.inf) + MAX_BACKOFF_SECONDS

    def _fetch_old_epoch(self, epoch: int, needs_delta: bool) -> bool:
        """A failure starts no backoff of the source, since a client could then stop the tip."""
        for source in sorted(self._sources, key=lambda item: -item.claimed_epoch):
            try:
                with self._history_timeout.limit_download(source, self._get_download_seconds()):
                    self._replica.fetch_old_epoch(source, epoch, needs_delta)
                self._history_timeout.record_progress()
                return True
            except (ApiError, ChainError, OSError) as error:
                logger.warning("cannot fetch epoch %d from %s: %s", epoch, source.name, error)
        recent_times = {item: value for item, value in self._failure_times.items() if not self._may_fetch(item)}
        self._failure_times = recent_times | {epoch: time.monotonic()}
        return False

    def _estimate_epoch_seconds(self) -> float:
        if len(self._epoch_durations) < MIN_EPOCH_SAMPLE_COUNT:
            return self.archive.rules.genesis.plan.nominal_epoch_seconds
        return statistics.median(self._epoch_durations.copy())

    def _get_stale_seconds(self) -> float:
        return max(MIN_STALE_SECONDS, STALL_EPOCH_COUNT * self._estimate_epoch_seconds())

    def _is_caught_up(self) -> bool:
        is_confirmed = time.monotonic() < self._confirmation_time + self._get_stale_seconds()
        return self._replica.has_weights and (is_confirmed or self.tip.state.is_finished)

    def _list_warnings(self) -> tuple[str, ...]:
        forks = (
            f"{source.name} has shown a fork at {source.fork_error}" for source in self._sources if source.fork_error
        )
        return *forks, *(source.error for source in self._sources if source.error and not source.fork_error)

    def _explain_succession(self) -> str | None:
        if upgrade := self.tip.state.upgrade:
            return f"the run has ended; install loom-mesh {upgrade.release}, {_SUCCESSOR_ADVICE}"
        for source in self._sources:
            if source.successor_id:
                return f"{source.name} has left this run for run {source.successor_id}; {_SUCCESSOR_ADVICE}"
        return None

    def _explain_stall(self) -> str | None:
        epoch, latest = self.tip.state.epoch, max(self._sources, key=lambda source: source.claimed_epoch)
        if self.tip.state.is_finished or self._local_error:
            return self._local_error
        if time.monotonic() < self._progress_time + self._get_stale_seconds():
            return None
        if latest.claimed_epoch < 0 or latest.error:
            cause = "no source supplies verified data; the observer retries"
        elif latest.claimed_epoch < (required_epoch := max(epoch, self._replica.get_trusted_epoch())):
            cause = f"{latest.name} is at epoch {latest.claimed_epoch}, before epoch {required_epoch}"
        elif latest.claimed_epoch > epoch or not self._replica.has_weights:
            cause = f"{latest.name} has claimed epoch {latest.claimed_epoch}, whose download is in progress"
        elif latest.successor_id:
            cause = "the run was migrated"
        else:
            cause = f"no source has an epoch after {epoch}; the run has halted, or they are cut off or withhold it"
        return f"this observer's data is stale: {cause}"
