"""Forked children."""

import contextlib
import multiprocessing.connection
import os
import warnings
from collections.abc import Callable
from typing import Any

from ._function.unpacking import reseed_global_generators


def fork_process() -> int:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", DeprecationWarning)
        return os.fork()


def execute_in_children(execute: Callable[[], Any], call_count: int, child_count: int) -> list[Any]:
    """Returns `call_count` results from each of `child_count` concurrent children that succeed."""
    connections = {}
    for _ in range(child_count):
        reader, writer = multiprocessing.connection.Pipe(duplex=False)
        if (child_id := fork_process()) == 0:
            try:
                reseed_global_generators()
                writer.send([execute() for _ in range(call_count)])
            finally:
                os._exit(0)
        writer.close()
        connections[child_id] = reader
    results = []
    for child_id, reader in connections.items():
        with reader, contextlib.suppress(EOFError):
            results += reader.recv()
        os.waitpid(child_id, 0)
    return results
