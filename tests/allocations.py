"""Counts live allocations by source file. Those of the whole process also depend on the threads of earlier tests."""

import contextlib
import gc
import tracemalloc


@contextlib.contextmanager
def trace_allocations(*file_patterns):
    """Yield a function that returns how many blocks, allocated in these files since the start, are alive."""

    def count_blocks():
        gc.collect()
        filters = [tracemalloc.Filter(True, pattern) for pattern in file_patterns]
        return len(tracemalloc.take_snapshot().filter_traces(filters).traces)

    tracemalloc.start()
    try:
        yield count_blocks
    finally:
        tracemalloc.stop()
