"""The observer's clock, which all its threads share. A confirmation must also age while the machine sleeps."""

import threading
import time

from loom_mesh.node.clock import SuspendAwareTime

_LOCK, _TIME = threading.Lock(), SuspendAwareTime(time.monotonic)


def get_time() -> float:
    with _LOCK:
        return _TIME.time()
