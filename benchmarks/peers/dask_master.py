"""Dask client: keeps a window of futures per site, and gathers finished ones directly from the workers.

With one window, a site whose link is saturated fills the window with results that await transfer, because
Dask applies no backpressure to finished results. With one client, a slow site delays the others, because a
client merges its gathers and runs at most five at a time.
"""

import asyncio
import itertools
import json
import os
from collections.abc import Iterator

import dask_tasks
from distributed import Client, Future

POLL_INTERVAL_SECONDS = 0.05
MASTER_ADDRESS = os.environ["MASTER_ADDRESS"]
SCHEDULER_ADDRESS = f"tcp://{MASTER_ADDRESS}:{os.environ['MASTER_PORT']}"


async def save_replies(client: Client, futures: list[Future]) -> int:
    for future, reply in zip(futures, await client.gather(futures, direct=True), strict=True):
        dask_tasks.library.append_reply(reply)
        future.release()
    return len(futures)


async def run_window(client: Client, host: str, tasks: Iterator[bytes], window_size: int) -> None:
    """Runs tasks on `host` with at most `window_size` submitted and not yet saved."""
    finished_futures: list[Future] = []
    watchers: set[asyncio.Task[None]] = set()
    gathers: set[asyncio.Task[int]] = set()
    outstanding_count = 0

    async def watch_future(future: Future) -> None:
        # Future.add_done_callback would pass every completion through a thread pool.
        await future._state.wait()
        finished_futures.append(future)

    while True:
        if chunk := list(itertools.islice(tasks, window_size - outstanding_count)):
            outstanding_count += len(chunk)
            # A common key prefix puts all chunks in one task group.
            keys = [("task", int.from_bytes(task[:4], "little")) for task in chunk]
            for future in client.map(dask_tasks.execute_task, chunk, key=keys, workers=[host]):
                watcher = asyncio.create_task(watch_future(future))
                watchers.add(watcher)
                watcher.add_done_callback(watchers.discard)
        if outstanding_count == 0:
            return
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        if finished_futures:
            gathers.add(asyncio.create_task(save_replies(client, finished_futures.copy())))
            finished_futures.clear()
        for gather in [gather for gather in gathers if gather.done()]:
            gathers.remove(gather)
            outstanding_count -= gather.result()


async def run_site(host: str, slot_count: int, tasks: Iterator[bytes]) -> None:
    prefetch = int(os.environ["PREFETCH" if host == MASTER_ADDRESS else "REMOTE_PREFETCH"])
    async with Client(SCHEDULER_ADDRESS, asynchronous=True, set_as_default=False) as client:
        await client.wait_for_workers(int(os.environ["SLOT_COUNT"]) // int(os.environ["SLOTS_PER_WORKER"]))
        await run_window(client, host, tasks, prefetch * slot_count)


async def main() -> None:
    tasks = dask_tasks.generate_tasks()
    dask_tasks.library.open_peer_log()
    slot_counts = json.loads(os.environ["SLOT_COUNTS_BY_HOST"])
    await asyncio.gather(*(run_site(host, slot_count, tasks) for host, slot_count in slot_counts.items()))
    dask_tasks.library.close_peer_log()


if __name__ == "__main__":
    asyncio.run(main())
