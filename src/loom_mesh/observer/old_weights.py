"""Downloads the verified weights of old epochs, which an observer would otherwise rebuild from a distant snapshot."""

import asyncio
import concurrent.futures
import logging
import threading
from collections.abc import Callable, Sequence

from loom_mesh.api.restoration import RestorationPendingError
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.errors import ChainError
from loom_mesh.observer.download_timeout import DownloadTimeout
from loom_mesh.observer.replica import Replica
from loom_mesh.observer.sources import Source, sort_for_old_epoch

logger = logging.getLogger(__name__)


class OldWeights:
    """Threads may share it. One download runs at a time."""

    def __init__(self, replica: Replica, sources: Sequence[Source], get_download_seconds: Callable[[], float]) -> None:
        self._replica, self._sources, self._get_download_seconds = replica, sources, get_download_seconds
        self._timeout, self._lock = DownloadTimeout(len(sources)), threading.Lock()

    def download_tip(self, epoch: int, sources: Sequence[Source]) -> Tip | None:
        """Return None if all of `sources` fail. This blocks."""
        with self._lock:
            for source in sources:
                try:
                    with self._timeout.limit_download(source, self._get_download_seconds()):
                        tip = self._replica.download_old_tip(source, epoch)
                    self._timeout.record_progress()
                    return tip
                except (ChainError, OSError) as error:
                    logger.warning("cannot fetch the weights of epoch %d from %s: %s", epoch, source.name, error)
        return None

    async def download_distant_tip(self, epoch: int, base_epoch: int) -> Tip | None:
        """Return None if the deltas after `base_epoch` are stored or smaller than the weights, or all sources fail."""
        layout, has_epoch = self._replica.archive.layout, self._replica.has_epoch
        is_near = (epoch - base_epoch) * layout.delta_bytes <= layout.snapshot_bytes or epoch <= base_epoch + 1
        if is_near or await asyncio.to_thread(lambda: has_epoch(base_epoch + 1) and has_epoch(epoch)):
            return None
        if self._lock.locked():
            raise RestorationPendingError("this observer is downloading other old weights; repeat the request")
        result = concurrent.futures.Future[Tip | None]()
        result.set_running_or_notify_cancel()

        def run_download() -> None:
            try:
                result.set_result(self.download_tip(epoch, sort_for_old_epoch(self._sources, epoch)))
            except Exception as error:
                result.set_exception(error)

        threading.Thread(target=run_download, daemon=True).start()  # The thread of an executor would delay the exit.
        return await asyncio.wrap_future(result)
