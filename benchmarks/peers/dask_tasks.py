"""Binds peer_task.h and peer_log.h; every Dask process preloads it. ctypes releases the GIL during a task."""

import ctypes
import gc
import os
from collections.abc import Iterator

gc.set_threshold(100_000)

library = ctypes.CDLL(os.environ["PEER_MODULE"])
library.make_next_task.restype = ctypes.c_bool


def generate_tasks() -> Iterator[bytes]:
    task = ctypes.create_string_buffer(library.get_task_size())
    while library.make_next_task(task):
        yield task.raw


def execute_task(task: bytes) -> bytes:
    reply = ctypes.create_string_buffer(library.get_reply_capacity())
    return ctypes.string_at(reply, library.execute_task(task, reply))
