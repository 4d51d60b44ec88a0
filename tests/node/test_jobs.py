import asyncio
import threading

from loom_mesh.node.environment import JobQueue
from loom_mesh.node.jobs import ThreadJobRunner


def test_results_and_errors_reach_the_loop_in_order_while_another_queue_is_blocked():
    async def run_jobs():
        loop, results, release = asyncio.get_running_loop(), asyncio.Queue(), threading.Event()
        loop.set_exception_handler(lambda _, context: results.put_nowait(type(context["exception"])))
        runner = ThreadJobRunner(loop)
        runner.submit_job(JobQueue.AUDIT, release.wait, results.put_nowait)
        runner.submit_job(JobQueue.MERGING, lambda: threading.current_thread().name, results.put_nowait)
        runner.submit_job(JobQueue.MERGING, lambda: 1 // 0, results.put_nowait)
        runner.submit_job(JobQueue.MERGING, lambda: None, lambda _: results.put_nowait(threading.current_thread()))
        received = [await asyncio.wait_for(results.get(), 30) for _ in range(3)]
        release.set()
        runner.close(timeout_seconds=30)
        await asyncio.sleep(0)
        return received, results.qsize()

    assert asyncio.run(run_jobs()) == (["merging", ZeroDivisionError, threading.current_thread()], 0)
