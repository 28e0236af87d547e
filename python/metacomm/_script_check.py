"""Repeats a saved unit in a copy of the script's process, to find settings that the workers lack."""

from __future__ import annotations

import concurrent.futures
import contextlib
import ctypes
import fcntl
import json
import multiprocessing.connection
import os
import signal
import stat
import threading
import warnings
from collections.abc import Callable
from typing import Any, NoReturn

from . import _worker
from ._job import find_unbound_processors
from ._library import SUCCESS, Buffer, library, make_buffers
from ._session import Session
from .errors import RefusedError, warn_of_results

ExecuteFunction = ctypes.CFUNCTYPE(
    None, ctypes.POINTER(Buffer), ctypes.c_int, ctypes.c_double, ctypes.POINTER(Buffer)
)
# An execution may take this long plus a multiple of the unit's time. A thread pool can hang after a fork.
BASE_TIMEOUT_SECONDS, TIMEOUT_FACTOR = 3, 4


class ScriptCall(_worker.Call):
    result_description = b""

    def add_result_type(self, description: bytes) -> int:
        self.result_description = description
        return 0


def fork_process() -> int:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", DeprecationWarning)
        return os.fork()


def detach_descriptors(kept_descriptor: int) -> None:
    """Afterwards this process shares no lock, file offset, writable file or pipe with the script."""
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - {kept_descriptor}:
        with contextlib.suppress(OSError):
            is_read_only = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
            if is_read_only and stat.S_IFMT(os.fstat(descriptor).st_mode) in (stat.S_IFREG, stat.S_IFDIR):
                replacement = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
                os.lseek(replacement, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
            else:
                replacement = os.open(os.devnull, os.O_RDWR)
            os.dup2(replacement, descriptor, os.get_inheritable(descriptor))
            os.close(replacement)


def serve_executions(connection: Any, call_header: bytes, function: Any, shared_inputs: bytes) -> NoReturn:
    """Answers each row in a child of its own, with the result's type and bytes, or None."""
    try:
        os.setsid()
        detach_descriptors(connection.fileno())
        _worker.is_worker = True
        while True:
            row, is_repetition = connection.recv()
            if (child_id := fork_process()) == 0:
                call = ScriptCall(json.loads(call_header), function, memoryview(shared_inputs))
                # Every child has the script's random generators, so only a second call shows randomness.
                if is_repetition:
                    call.run_function(row)
                packed_result = call.pack_result(call.run_function(row))[1]
                connection.send((call.result_description, bytes(packed_result)))
                os._exit(0)
            if os.waitpid(child_id, 0)[1] != 0:
                connection.send(None)
    finally:
        os._exit(1)


def call_outside_main_thread(function: Callable[..., Any], *arguments: Any) -> Any:
    """The main thread raises KeyboardInterrupt, which ctypes would discard in a callback of `function`."""
    if threading.current_thread() is not threading.main_thread():
        return function(*arguments)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        return executor.submit(function, *arguments).result()


class ScriptCheck:
    """Keeps the script's state as of a call, in a forked child, until `close`.

    `call` is from Session.describe_call.
    """

    def __init__(self, session: Session, function: Callable[..., Any], call: tuple[Any, ...]) -> None:
        self.session, self.call = session, call
        self.output: Any = None  # Keeps the latest result alive.
        self.connection, child_connection = multiprocessing.connection.Pipe()
        self.child_id: int | None = None
        # Without the memory for a copy, the call goes on unchecked.
        with child_connection, contextlib.suppress(OSError):
            if (child_id := fork_process()) == 0:
                serve_executions(child_connection, call[0], function, session.shared_inputs)
            self.child_id = child_id
            if processors := find_unbound_processors():
                os.sched_setaffinity(child_id, processors)

    def execute_row(self, row: Any, is_repetition: int, unit_seconds: float, output: Any) -> None:
        with contextlib.suppress(OSError, EOFError):
            self.connection.send((bytes(row[0].get_view()), is_repetition))
            if self.connection.poll(BASE_TIMEOUT_SECONDS + TIMEOUT_FACTOR * unit_seconds):
                self.output = make_buffers(self.connection.recv() or [])
                for index, buffer in enumerate(self.output):
                    output[index] = buffer

    def compare_unit(self, unit_id: int, row_index: int) -> Any:
        """Returns the verdict, or None for an unreadable log, which the call itself reports or repairs."""
        reply = Buffer()
        unit = ctypes.c_uint64(unit_id), ctypes.c_uint64(row_index)
        directory, execute = bytes(self.session.output_directory), ExecuteFunction(self.execute_row)
        status = library.mc_python_check_script(directory, *self.call, *unit, execute, ctypes.byref(reply))
        return reply.parse_json() if status == SUCCESS else None

    def check_unit(self, unit_id: int = 0, row_index: int = 0, may_refuse: bool = True) -> None:
        """Raises RefusedError if the results differ. For a table it selects the unit, if one is saved."""
        if self.child_id is None:
            return
        verdict = call_outside_main_thread(self.compare_unit, unit_id, row_index)
        if verdict is None:
            return
        if verdict["has_unit"]:
            self.close()
        if not verdict["description"] or verdict["description"].startswith("the bytes"):
            return
        message = (
            f"the script's own process does not reproduce the saved unit {verdict['unit_id']}: it changes "
            f"{verdict['description']}. If a setting of this process does not reach the workers, such as a "
            "parameter inside a compiled library, set it in the function. If an environment variable has "
            "changed, restore it, or add recompute=True to compute the saved units again, or "
            "accept_changes=True to keep them"
        )
        if verdict["is_refused"] and may_refuse:
            self.session.job.stop()
            raise RefusedError(message)
        warn_of_results([message])

    def close(self) -> None:
        self.connection.close()
        if self.child_id is not None:
            for kill in (os.kill, os.killpg):
                with contextlib.suppress(ProcessLookupError):
                    kill(self.child_id, signal.SIGKILL)
            with contextlib.suppress(ChildProcessError):
                os.waitpid(self.child_id, 0)
        self.child_id = None
