import sys
import time
from concurrent.futures.process import BrokenProcessPool

import pytest


@pytest.mark.skipif(sys.platform != "linux", reason="the workers are forked")
def test_interruption_kills_the_workers():
    from loom_mesh.testbed.emulation.processes import open_fork_pool

    with pytest.raises(KeyboardInterrupt), open_fork_pool(20, 1) as submit:
        future = submit(time.sleep)
        raise KeyboardInterrupt
    assert isinstance(future.exception(), BrokenProcessPool)
