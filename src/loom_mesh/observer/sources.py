"""The nodes that an observer reads. None is trusted, and each is judged by what it delivers.

A source's own thread polls its claim. The thread of the tip downloads from it. Either failure has its own backoff.
"""

import contextlib
import logging
import math
from collections.abc import Iterator, Sequence
from typing import Annotated

from msgspec import Meta, Struct, field

from loom_mesh.api.http_client import DEFAULT_TIMEOUT_SECONDS, ApiError, fetch_json, limit_request_time
from loom_mesh.api.remote_node import RemoteNode
from loom_mesh.audit.remote_archive import RemoteArchive
from loom_mesh.chain.records import Index
from loom_mesh.chain.transition import ChainRules
from loom_mesh.errors import ChainError, ForkError
from loom_mesh.learning.data.urls import join_url, redact_url
from loom_mesh.observer import clock
from loom_mesh.stored_runs.interface import RunHeader

logger = logging.getLogger(__name__)

POLL_TIMEOUT_SECONDS = 5.0
MIN_BACKOFF_SECONDS = 1.0
MAX_BACKOFF_SECONDS = 30.0
DEMOTION_FACTOR = 9  # A slow source takes a tenth of the time, if a faster one works.

_HexDigest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]


class LossClaim(Struct, frozen=True):
    lowest_loss: float | None = None
    lowest_loss_epoch: Index | None = None


class Claim(Struct, frozen=True):
    """The fields of `/v1/status` that an observer reads. The source may run a later release."""

    run_id: _HexDigest
    finalized_epoch: Index
    finalized_hash: _HexDigest
    is_caught_up: bool
    confirmation_age_seconds: Annotated[float, Meta(ge=0)] | None = None
    training: LossClaim = field(default_factory=LossClaim)


class _LastCheckpoint(Struct, frozen=True):
    epoch: Index
    hash: _HexDigest


class Backoff:
    """The failures of one kind of request to a source."""

    def __init__(self, name: str, url: str) -> None:
        self._name, self._url = name, redact_url(url)
        self.error: str | None = None  # It is public, so it has no URL.
        self.fork_error: ForkError | None = None
        self.delay_seconds, self._retry_time = 0.0, -math.inf

    def is_active(self) -> bool:
        return clock.get_time() < self._retry_time

    @contextlib.contextmanager
    def record_errors(self) -> Iterator[None]:
        """Suppress a failed request or check, and start the backoff."""
        try:
            yield
        except (ApiError, ChainError) as error:
            reason = "does not answer" if isinstance(error, ApiError) else f"failed a check at {error}"
            if self.error != f"{self._name} {reason}":
                logger.warning("%s (%s) failed: %s", self._name, self._url, error)
            self.error = f"{self._name} {reason}"
            self.fork_error = error if isinstance(error, ForkError) else self.fork_error
            self.delay_seconds = min(max(2 * self.delay_seconds, MIN_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS)
            self._retry_time = clock.get_time() + self.delay_seconds

    def record_success(self) -> None:
        if self.error:
            logger.info("%s (%s) works again", self._name, self._url)
        self.error, self.delay_seconds = None, 0.0


class Source:
    def __init__(self, url: str, name: str, rules: ChainRules, header: RunHeader) -> None:
        """The public status has `name`, and only the log has `url`."""
        self.name, self._url, self.header = name, url.rstrip("/"), header
        self.node = RemoteNode(url, DEFAULT_TIMEOUT_SECONDS)
        self.archive = RemoteArchive(rules, header, self.node)
        self.claim: Claim | None = None  # Unverified. It is None after a failed poll.
        self.successor_id: str | None = None  # Unverified, since anyone can create a successor.
        self.polls, self.downloads = Backoff(name, url), Backoff(name, url)
        self.step_seconds, self.demotion_end_time = 0.0, -math.inf  # From its latest download.
        self._confirmation_times: dict[int, float] = {}  # By epoch, the latest time at which that was the latest one.

    @property
    def claimed_epoch(self) -> int:
        return claim.finalized_epoch if (claim := self.claim) else -1

    @property
    def error(self) -> str | None:
        return self.polls.error or self.downloads.error

    def fetch_claim(self) -> Claim:
        """A source that has continued in a successor claims the last epoch of this run."""
        run_id = self.header.run_id.hex()
        with limit_request_time(POLL_TIMEOUT_SECONDS):
            if (claim := fetch_json(self._url, "/v1/status", Claim)).run_id == run_id:
                self.node.url, self.successor_id = self._url, None
                return claim
            try:
                last = fetch_json(
                    url := join_url(self._url, f"/runs/{run_id}"), "/v1/checkpoints/latest", _LastCheckpoint
                )
            except ApiError:
                raise ChainError(0, f"it has run_id={claim.run_id}, and does not serve this run") from None
        self.node.url, self.successor_id = url, claim.run_id
        return Claim(run_id, last.epoch, last.hash, is_caught_up=True)

    def record_confirmation(self, claim: Claim, request_time: float, validity_seconds: float) -> None:
        """Another observer passes on the age of its own confirmation, so a cycle of observers renews none."""
        times = {
            epoch: time for epoch, time in self._confirmation_times.items() if time > request_time - validity_seconds
        }
        epoch, time = claim.finalized_epoch, request_time - (claim.confirmation_age_seconds or 0)
        self._confirmation_times = times | {epoch: max(time, times.get(epoch, time))}

    def get_confirmation_time(self, epoch: int) -> float:
        """Return the latest time at which, by this source, the run had no later epoch than `epoch`, or -inf."""
        return max((time for item, time in self._confirmation_times.items() if item <= epoch), default=-math.inf)

    @contextlib.contextmanager
    def measure_download(self) -> Iterator[None]:
        """Suppress a failure. A slow download demotes the source, whether it succeeds or fails."""
        start_time, previous_end_time = clock.get_time(), self.demotion_end_time
        with self.downloads.record_errors():
            yield
            previous_end_time = -math.inf  # Only a success can shorten a demotion.
        self.step_seconds = (now := clock.get_time()) - start_time
        self.demotion_end_time = max(previous_end_time, now + DEMOTION_FACTOR * self.step_seconds)


def select_source(sources: list[Source], min_epoch: int, idle_seconds: float, max_wait_seconds: float) -> Source | None:
    """Return the source for a download that needs a claim of `min_epoch`, after `idle_seconds` without progress.

    If the best of `sources` has yet to claim that epoch, a worse one is used once the wait has lasted as long as its
    latest download. That at most doubles the time of the better choice.
    """
    now = clock.get_time()

    def rank_source(source: Source) -> tuple[float, bool, float, int, float]:
        lacks_epoch, delay_seconds = source.claimed_epoch < min_epoch, source.downloads.delay_seconds
        return (
            max(now, source.demotion_end_time),
            lacks_epoch,
            delay_seconds,
            -source.claimed_epoch,
            source.step_seconds,
        )

    for index, source in enumerate(sorted(sources, key=rank_source)):
        has_waited = index == 0 or idle_seconds >= min(source.step_seconds, max_wait_seconds)
        if has_waited and source.claimed_epoch >= min_epoch:
            return source
    return None


def sort_for_old_epoch(sources: Sequence[Source], epoch: int) -> list[Source]:
    return sorted(sources, key=lambda source: (bool(source.error), source.claimed_epoch < epoch, source.step_seconds))
