"""Dask, tuned: a process for each worker, batched submission, direct gathers, and compressed arrays."""

import concurrent.futures
import itertools
from collections.abc import Callable, Iterator
from typing import Any

import numpy
import zstandard
from distributed import Client, as_completed

SUBMISSION_SIZE = 2000
ZSTD_LEVEL = 9


def compress_result(function: Callable[[int], dict[str, numpy.ndarray]], index: int) -> dict[str, Any]:
    """Compresses each array with zstd, with or without a byte shuffle, whichever is smaller."""

    def compress_array(array: numpy.ndarray) -> tuple[Any, ...]:
        planes = numpy.ascontiguousarray(array).view("u1").reshape(-1, array.itemsize)
        plain, shuffled = (zstandard.compress(bytes_.tobytes(), ZSTD_LEVEL) for bytes_ in (planes, planes.T))
        return array.dtype, array.shape, len(shuffled) < len(plain), min(plain, shuffled, key=len)

    return {name: compress_array(array) for name, array in function(index).items()}


def expand_result(result: dict[str, Any]) -> dict[str, numpy.ndarray]:
    def expand_array(
        dtype: numpy.dtype[Any], shape: tuple[int, ...], is_shuffled: bool, data: bytes
    ) -> numpy.ndarray:
        planes = numpy.frombuffer(zstandard.decompress(data), "u1")
        planes = planes.reshape(dtype.itemsize, -1).T if is_shuffled else planes
        return numpy.frombuffer(planes.tobytes(), dtype).reshape(shape)

    return {name: expand_array(*fields) for name, fields in result.items()}


def gather_from_host(
    scheduler: str, host: str, function: Callable[[int], Any], indices: Iterator[int], window_size: int
) -> dict[int, Any]:
    """Keeps `window_size` tasks on `host`. With a window for each site, a slow link holds up no other."""
    results: dict[int, Any] = {}
    with Client(scheduler, set_as_default=False, direct_to_workers=True) as client:
        finished = as_completed(with_results=True, loop=client.loop)

        def submit_tasks(count: int) -> None:
            if chunk := list(itertools.islice(indices, count)):
                keys = [("task", index) for index in chunk]
                finished.update(
                    client.map(function, chunk, key=keys, workers=[host], batch_size=SUBMISSION_SIZE)
                )

        submit_tasks(window_size)
        for batch in finished.batches():
            results |= {future.key[1]: result for future, result in batch}
            submit_tasks(len(batch))
    return results


def map_with_dask(
    scheduler: str, window_sizes: dict[str, int], function: Callable[[int], Any], count: int
) -> list[Any]:
    if len(window_sizes) == 1:
        with Client(scheduler, direct_to_workers=True) as client:
            return client.gather(client.map(function, range(count), batch_size=SUBMISSION_SIZE, pure=False))
    indices = iter(range(count))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        parts = executor.map(
            lambda host: gather_from_host(scheduler, host, function, indices, window_sizes[host]),
            window_sizes,
        )
        results = {index: result for part in parts for index, result in part.items()}
    return [results[index] for index in range(count)]


def wait_for_workers(scheduler: str, worker_count: int) -> None:
    with Client(scheduler) as client:
        client.wait_for_workers(worker_count)
