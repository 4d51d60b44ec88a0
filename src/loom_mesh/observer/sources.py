"""The nodes that an observer polls. None is trusted, and one whose request fails is skipped for a growing time."""

import contextlib
import logging
import math
import time
from collections.abc import Iterator
from typing import Annotated

from msgspec import Meta, Struct

from loom_mesh.api.http_client import DEFAULT_TIMEOUT_SECONDS, ApiError, fetch_json
from loom_mesh.api.remote_node import RemoteNode
from loom_mesh.api.views import CheckpointView
from loom_mesh.audit.remote_archive import RemoteArchive
from loom_mesh.chain.records import Index
from loom_mesh.chain.transition import ChainRules
from loom_mesh.errors import ChainError, ForkError
from loom_mesh.learning.data.urls import redact_url
from loom_mesh.stored_runs.interface import RunHeader

logger = logging.getLogger(__name__)

POLL_TIMEOUT_SECONDS = 5.0
MIN_BACKOFF_SECONDS = 1.0
MAX_BACKOFF_SECONDS = 30.0
DEMOTION_FACTOR = 9  # A source whose requests fail slowly takes a tenth of the time, if another one works.


class _Claim(Struct, frozen=True):
    """The fields of `/v1/status` that an observer reads. The source may run a later release."""

    run_id: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    finalized_epoch: Index
    is_caught_up: bool


class Source:
    def __init__(self, url: str, name: str, rules: ChainRules, header: RunHeader) -> None:
        """The public status has `name`, and only the log has `url`."""
        self.name, self._url, self.header = name, url.rstrip("/"), header
        self.node = RemoteNode(url, DEFAULT_TIMEOUT_SECONDS)
        self.archive = RemoteArchive(rules, header, self.node)
        self.claimed_epoch = -1  # Unverified. It is -1 after a failure.
        self._pending_claim: tuple[float, int] | None = None  # A time, and the latest epoch at that time.
        self.successor_id: str | None = None  # Unverified, since anyone can create a successor.
        self.error: str | None = None
        self.fork_error: ForkError | None = None
        self._backoff_seconds, self._retry_time = 0.0, -math.inf
        self._has_failed_poll, self.demotion_end_time = False, -math.inf

    def poll_claim(self) -> None:
        if time.monotonic() < self._retry_time:
            return
        has_failed_poll, self._has_failed_poll = self._has_failed_poll, True
        with self.record_errors():
            self._fetch_claim()
            self._has_failed_poll = False
            if has_failed_poll:  # Other failures end only once a download succeeds.
                self.record_success()

    def _fetch_claim(self) -> None:
        claim, run_id = fetch_json(self._url, "/v1/status", _Claim, POLL_TIMEOUT_SECONDS), self.header.run_id.hex()
        if claim.run_id == run_id:
            self.node.url, self.successor_id = self._url, None
            self._record_claim(claim.finalized_epoch, claim.is_caught_up)
            return
        url = f"{self._url}/runs/{run_id}"
        try:
            epoch = fetch_json(url, "/v1/checkpoints/latest", CheckpointView, POLL_TIMEOUT_SECONDS).epoch
        except ApiError:
            raise ChainError(0, f"it has run_id={claim.run_id}, and does not serve this run") from None
        self.node.url, self.successor_id = url, claim.run_id
        self._record_claim(epoch, is_caught_up=True)

    def _record_claim(self, epoch: int, is_caught_up: bool) -> None:
        self.claimed_epoch = epoch
        if is_caught_up and not (self._pending_claim and self._pending_claim[1] < epoch):
            self._pending_claim = time.monotonic(), epoch

    def confirm_epoch(self, epoch: int) -> float:
        """Return a time at which this source had no later epoch than `epoch`, or -inf."""
        claim_time, claimed_epoch = self._pending_claim or (-math.inf, 0)
        if claimed_epoch > epoch:
            return -math.inf
        self._pending_claim = None
        return claim_time

    def record_success(self) -> None:
        if self.error:
            logger.info("%s (%s) works again", self.name, redact_url(self._url))
        self.error, self._backoff_seconds = None, 0.0

    @contextlib.contextmanager
    def record_errors(self) -> Iterator[None]:
        """Suppress a failed request or check, and start the backoff."""
        start_time = time.monotonic()
        try:
            yield
        except (ApiError, ChainError) as error:
            reason = "does not answer" if isinstance(error, ApiError) else f"failed a check at {error}"
            if self.error != f"{self.name} {reason}":
                logger.warning("%s (%s) failed: %s", self.name, redact_url(self._url), error)
            self.error, self.claimed_epoch, self._pending_claim = f"{self.name} {reason}", -1, None
            self.fork_error = error if isinstance(error, ForkError) else self.fork_error
            self._backoff_seconds = min(max(2 * self._backoff_seconds, MIN_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS)
            self._retry_time = (now := time.monotonic()) + self._backoff_seconds
            self.demotion_end_time = max(self.demotion_end_time, now + DEMOTION_FACTOR * (now - start_time))
