import asyncio
import threading
import time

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


def test_duration_of_a_throttled_task_includes_its_pause():
    def use_processor():
        end_time = time.thread_time() + 0.02
        while time.thread_time() < end_time:
            pass

    async def measure_task_seconds():
        loop = asyncio.get_running_loop()
        runner, result, start_time = ThreadJobRunner(loop, cpu_share=0.1), loop.create_future(), time.monotonic()
        runner.submit_job(JobQueue.TRAINING, use_processor, result.set_result)
        await result
        runner.close(timeout_seconds=30)
        return time.monotonic() - start_time

    assert asyncio.run(measure_task_seconds()) > 0.19
