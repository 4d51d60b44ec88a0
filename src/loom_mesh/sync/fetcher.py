"""Downloads the slices, blocks, bodies and manifests of certified epochs into the store."""

from collections.abc import Callable

from loom_mesh.overlay.effects import Outbox
from loom_mesh.sync.downloads import Channel


class BlobFetcher:
    def __init__(self, outbox: Outbox, channel: Channel, tip_epoch: int) -> None:
        self._outbox, self._channel = outbox, channel
        self._callbacks: dict[bytes, dict[Callable[[bytes], None], None]] = {}
        self.tip_epoch = tip_epoch

    def fetch_blob(self, digest: bytes, max_bytes: int, on_stored: Callable[[bytes], None], epoch: int = 0) -> None:
        """Call `on_stored(digest)` once the blob is synced. It belongs to `epoch`, by default the one after the tip."""

        def handle_synced() -> None:
            for callback in self._callbacks.pop(digest, ()):
                callback(digest)

        if digest not in self._callbacks:
            self._channel.fetch_blob(
                epoch or self.tip_epoch + 1,
                digest,
                max_bytes,
                lambda blob: self._outbox.write_values({}, [blob], handle_synced),
            )
        self._callbacks.setdefault(digest, {})[on_stored] = None

    def cancel_fetches(self, on_stored: Callable[[bytes], None]) -> None:
        for callbacks in self._callbacks.values():
            callbacks.pop(on_stored, None)
        self._callbacks = {digest: callbacks for digest, callbacks in self._callbacks.items() if callbacks}
        self._channel.cancel_fetches(lambda key: key.digest not in self._callbacks)

    def count_fetches(self) -> int:
        return len(self._callbacks)
