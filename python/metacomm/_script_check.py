"""Repeats a saved unit in a copy of the script's process, to find settings that the workers lack."""

import contextlib
import fcntl
import json
import math
import multiprocessing.connection
import os
import resource
import signal
import stat
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

from . import _worker
from ._function.modules import compute_digest
from ._job import find_unbound_processors
from ._processes import execute_in_children, fork_process
from ._session import PackedCall, Session
from .errors import Error, RefusedError, warn_of_results

# An execution may take this long plus a multiple of the unit's time. A thread pool can hang after a fork.
BASE_TIMEOUT_SECONDS, TIMEOUT_FACTOR = 3, 4
POLL_SECONDS = 0.1
# From this duration, a unit is repeated once for each function, unless the call has computed new results.
LONG_UNIT_SECONDS = 5
# It lists the functions for which that has been done.
CHECKED_FUNCTIONS_FILE = "checked_functions"


@contextlib.contextmanager
def defer_signals() -> Iterator[None]:
    """An exception of a signal handler would be lost in a fork handler, and leave its lock held."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    numbers = [
        number for number in signal.valid_signals() if is_main_thread and callable(signal.getsignal(number))
    ]
    pending_numbers: list[int] = []
    handlers = {
        number: signal.signal(number, lambda number, frame: pending_numbers.append(number))
        for number in numbers
    }
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
        for pending_number in pending_numbers:
            signal.raise_signal(pending_number)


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


def count_affordable_children() -> int:
    """Returns how many executions fit this host's processors and half of its available memory."""
    with open("/proc/meminfo") as file:
        available_kib = next((int(line.split()[1]) for line in file if line.startswith("MemAvailable:")), 0)
    child_kib = max(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss, 1)
    return max(min(len(os.sched_getaffinity(0)), available_kib // (2 * child_kib)), 1)


def serve_executions(connection: Any, header: Any, function: Any, shared_inputs: bytes) -> NoReturn:
    """Answers each row with the result's type and bytes, or with None."""

    def execute() -> tuple[Any, bytes]:
        call = _worker.Call(header, function, memoryview(shared_inputs), lambda description: description)
        return call.pack_result(call.run_function(row))

    try:
        os.setsid()
        detach_descriptors(connection.fileno())
        _worker.is_worker = True
        repetitions: list[Any] = []
        while True:
            row, repetition_count = connection.recv()
            if repetition_count > 0 and not repetitions:
                # Children share the state of a compiled generator, so only a second call draws other numbers.
                child_count = min(math.ceil(repetition_count / 2), count_affordable_children())
                results = execute_in_children(execute, 2, child_count)
                # The comparison may take only the first few, which must show any variation.
                repetitions = results[:1] + sorted(results[1:], key=lambda result: result == results[0])
            results = repetitions if repetition_count > 0 else execute_in_children(execute, 1, 1)
            connection.send(results.pop(0) if results else None)
    finally:
        os._exit(1)


class ScriptCheck:
    """Keeps the script's state as of a call, in a forked child, until `close`."""

    def __init__(
        self,
        session: Session,
        function: Callable[..., Any],
        call: PackedCall,
        max_unit_seconds: float = math.inf,
    ) -> None:
        """A unit that took longer than `max_unit_seconds` is not repeated."""
        start_time = time.monotonic()
        self.session, self.call, self.max_unit_seconds = session, call, max_unit_seconds
        self.connection, child_connection = multiprocessing.connection.Pipe()
        self.child_id: int | None = None
        self.has_passed = False
        self.has_new_results = session.recomputes
        try:
            # Without the memory for a copy, the call goes on unchecked.
            with child_connection, contextlib.suppress(OSError), defer_signals():
                if (child_id := fork_process()) == 0:
                    serve_executions(child_connection, call.header, function, session.shared_inputs)
                self.child_id = child_id
                if processors := find_unbound_processors():
                    os.sched_setaffinity(child_id, processors)
        except BaseException:
            self.close()
            raise
        self.elapsed_seconds = time.monotonic() - start_time  # By which it has delayed the script.

    def execute_row(
        self, row: bytearray, is_interrupted: Callable[[], bool], repetition_count: int, unit_seconds: float
    ) -> tuple[bytes, ...]:
        deadline = time.monotonic() + BASE_TIMEOUT_SECONDS + TIMEOUT_FACTOR * unit_seconds
        with contextlib.suppress(OSError, EOFError):
            self.connection.send((bytes(row), repetition_count))
            while time.monotonic() < deadline and not is_interrupted():
                if self.connection.poll(POLL_SECONDS):
                    return tuple(self.connection.recv() or ())
        return ()

    def check_unit(
        self,
        unit_id: int = 0,
        row_index: int = 0,
        may_refuse: bool = True,
        is_interrupted: Callable[[], bool] = bool,
    ) -> None:
        """Raises RefusedError if the results differ. For a table it selects the unit, if one is saved."""
        if self.child_id is None:
            self.has_passed = True
            return
        path = self.session.output_directory / CHECKED_FUNCTIONS_FILE
        line = compute_digest(json.dumps(self.call.header["code_digests"], sort_keys=True).encode()) + "\n"
        start_time = time.monotonic()
        try:
            verdict, row = self.session.send_call(
                "begin_check", self.call, unit_id=unit_id, row_index=row_index
            )
            unit_seconds = verdict.get("unit_seconds", 0)
            is_long = unit_seconds >= LONG_UNIT_SECONDS
            if unit_seconds > self.max_unit_seconds or (
                is_long and not self.has_new_results and path.exists() and line in path.read_text()
            ):
                verdict, is_long = {"has_unit": True}, False
            while "unit_seconds" in verdict:
                verdict, row = self.session.client.send_request(
                    "continue_check", self.execute_row(row, is_interrupted, **verdict)
                )
        except Error:  # The call itself reports or repairs an unreadable log.
            return
        self.elapsed_seconds += time.monotonic() - start_time
        if verdict["has_unit"]:
            self.close()
        if is_interrupted():
            return
        self.has_passed = not (verdict.get("is_refused") and may_refuse)
        if is_long and not verdict["is_refused"]:
            with contextlib.suppress(OSError), path.open("a") as file:
                file.write(line)
        if not verdict.get("changed_numbers"):
            return
        message = (
            f"the script's own process does not reproduce the saved unit {verdict['unit_id']}: it changes "
            f"{verdict['changed_numbers']}. If a setting of this process does not reach the workers, such "
            "as a parameter inside a compiled library, set it in the function. If an environment variable "
            "has changed, restore it, or add recompute=True to compute the saved units again, or "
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
