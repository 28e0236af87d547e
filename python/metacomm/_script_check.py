"""Repeats a saved unit in a copy of the script's process, to find settings that the workers lack."""

import contextlib
import ctypes
import fcntl
import json
import math
import multiprocessing.connection
import os
import resource
import signal
import stat
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

from . import _worker
from ._function.modules import compute_digest
from ._job import find_unbound_processors
from ._library import Client, check_status, library
from ._processes import execute_in_children, fork_process
from ._resources import ResourceTexts
from ._session import PackedCall, Session
from .errors import Error, RefusedError, warn_of_results

# An execution may take this long plus a multiple of the unit's time. A thread pool can hang after a fork.
BASE_TIMEOUT_SECONDS, TIMEOUT_FACTOR = 3, 4
# A later execution follows one that has not hung and has shown a difference, which a timeout would accept.
LATER_TIMEOUT_FACTOR = 40
POLL_SECONDS = 0.1
# From this duration, a unit is repeated once for each function, unless the call has computed new results.
LONG_UNIT_SECONDS = 5
# It lists the functions for which that has been done.
CHECKED_FUNCTIONS_FILE = "checked_functions"
# It lists the functions that a RowSampler has refused, each with its row.
REFUSED_ROWS_FILE = "refused_rows"
MAX_PRINTED_SIZE = 1 << 20  # Up to this, what an execution prints stays in a buffer, and is no write.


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


def count_written_bytes() -> float:
    """By this process and its ended children. Returns NaN if the kernel does not count them."""
    with contextlib.suppress(OSError), open("/proc/self/io") as file:
        return next(int(line.split()[1]) for line in file if line.startswith("wchar:"))
    return math.nan


def apply_resources(session: Session, resources: ResourceTexts | None, unit_id: int) -> None:
    """Gives this process the variables and the thread counts that a worker has for the unit."""
    set_variable = ctypes.CFUNCTYPE(None, ctypes.c_char_p, ctypes.c_char_p)(os.environb.__setitem__)
    texts = None if resources is None else json.dumps(resources).encode()
    directory = os.fsencode(session.output_directory)
    check_status(library.mc_python_apply_resources(directory, texts, ctypes.c_uint64(unit_id), set_variable))


def serve_executions(
    connection: Any, header: Any, function: Any, session: Session, resources: ResourceTexts | None
) -> NoReturn:
    """Answers each row with the result's type and bytes and whether it has written anything, or with None."""

    def execute() -> tuple[Any, bytes, bool]:
        apply_resources(session, resources, unit_id)
        written_size = count_written_bytes()
        return *_worker.execute_row(
            header, function, session.shared_inputs, row
        ), count_written_bytes() != written_size

    try:
        os.setsid()
        detach_descriptors(connection.fileno())
        _worker.is_worker = sys.dont_write_bytecode = True
        sys.stdout = sys.stderr = open(os.devnull, "w", buffering=MAX_PRINTED_SIZE, errors="replace")  # noqa: SIM115
        repetitions: list[Any] = []
        connection.poll(None)  # Most copies never get a row.
        check_status(library.mc_python_redirect_appends(os.fsencode(session.output_directory)))
        while True:
            row, unit_id, repetition_count = connection.recv()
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


def describe_difference(verdict: dict[str, Any]) -> str:
    return (
        f"the script's own process does not reproduce the saved unit {verdict['unit_id']}: it changes "
        f"{verdict['changed_numbers']}. If a setting of this process does not reach the workers, such "
        "as a parameter inside a compiled library, set it in the function. If an environment variable "
        "has changed, restore it, or add recompute=True to compute the saved units again, or "
        "accept_changes=True to keep them"
    )


class ScriptCheck:
    """Keeps the script's state as of a call, in a forked child, until `close`."""

    def __init__(
        self,
        session: Session,
        function: Callable[..., Any],
        call: PackedCall,
        max_unit_seconds: float = math.inf,
        resources: ResourceTexts | None = None,
    ) -> None:
        """A unit that took longer than `max_unit_seconds` is not repeated. A Pool passes `resources`."""
        start_time = time.monotonic()
        self.session, self.call, self.max_unit_seconds = session, call, max_unit_seconds
        self.connection, child_connection = multiprocessing.connection.Pipe()
        self.child_id: int | None = None
        self.has_passed = False
        # Whether the latest check has needed only one execution, which has written nothing.
        self.is_repeatable = False
        self.function_digest = compute_digest(
            json.dumps(call.header["code_digests"], sort_keys=True).encode()
        )
        self.has_new_results = session.recomputes
        try:
            # Without the memory for a copy, the call goes on unchecked.
            with child_connection, contextlib.suppress(OSError), defer_signals():
                if (child_id := fork_process()) == 0:
                    serve_executions(child_connection, call.header, function, session, resources)
                self.child_id = child_id
                if processors := find_unbound_processors():
                    os.sched_setaffinity(child_id, processors)
        except BaseException:
            self.close()
            raise
        self.elapsed_seconds = time.monotonic() - start_time  # By which it has delayed the script.

    def execute_row(
        self, row: bytearray, request: dict[str, Any], timeout: float, is_interrupted: Callable[[], bool]
    ) -> tuple[bytes, ...]:
        deadline = time.monotonic() + timeout
        with contextlib.suppress(OSError, EOFError):
            self.connection.send((bytes(row), request["executed_unit_id"], request["repetition_count"]))
            while time.monotonic() < deadline and not is_interrupted():
                if self.connection.poll(POLL_SECONDS):
                    *result, has_written = self.connection.recv() or [True]
                    self.is_repeatable &= not has_written
                    return tuple(result)
        self.is_repeatable = False
        return ()

    def reach_verdict(
        self,
        client: Client,
        reply: Any,
        row: bytearray,
        is_interrupted: Callable[[], bool],
        has_timeout: bool = True,
    ) -> dict[str, Any]:
        """`reply` and `row` are from the request begin_check."""
        self.is_repeatable, execution_count = True, 0
        while "unit_seconds" in reply:
            timeout = (
                BASE_TIMEOUT_SECONDS + TIMEOUT_FACTOR * reply["unit_seconds"] if has_timeout else math.inf
            )
            load_factor = max(os.getloadavg()[0] / (os.cpu_count() or 1), 1)
            timeout *= LATER_TIMEOUT_FACTOR if execution_count > 0 else load_factor
            result = self.execute_row(row, reply, timeout, is_interrupted)
            reply, row = client.send_request("continue_check", result)
            execution_count += 1
        self.is_repeatable &= execution_count == 1
        return reply

    def find_refused_row(self) -> int | None:
        path = self.session.output_directory / REFUSED_ROWS_FILE
        entries = [line.split() for line in path.read_text().splitlines()] if path.exists() else []
        return next(
            (int(entry[1]) for entry in reversed(entries) if entry[:-1] == [self.function_digest]), None
        )

    def refuse_row(self, verdict: dict[str, Any]) -> NoReturn:
        """The next script begins its check with this row."""
        with (
            contextlib.suppress(OSError),
            (self.session.output_directory / REFUSED_ROWS_FILE).open("a") as file,
        ):
            print(self.function_digest, verdict["unit_id"], file=file)
        self.session.job.stop()
        raise RefusedError(describe_difference(verdict))

    def check_unit(
        self,
        unit_id: int | None = None,
        row_index: int = 0,
        may_refuse: bool = True,
        is_interrupted: Callable[[], bool] = bool,
    ) -> int | None:
        """Raises RefusedError if the results differ. Without `unit_id`, it selects a saved row of a table.

        Returns the unit that it has repeated.
        """
        if self.child_id is None:
            self.has_passed = True
        if self.has_passed:
            return None
        path, line = self.session.output_directory / CHECKED_FUNCTIONS_FILE, self.function_digest + "\n"
        start_time, fields = time.monotonic(), {"unit_id": unit_id, "row_index": row_index}
        try:
            setting = self.session.checked_thread_setting or ""
            verdict, row = self.session.send_call("begin_check", self.call, thread_setting=setting, **fields)
            unit_seconds = verdict.get("unit_seconds", 0)
            is_long = unit_seconds >= LONG_UNIT_SECONDS
            if unit_seconds > self.max_unit_seconds or (
                is_long and not self.has_new_results and path.exists() and line in path.read_text()
            ):
                verdict, is_long = {"has_unit": True}, False
            verdict = self.reach_verdict(self.session.client, verdict, row, is_interrupted)
        except Error:  # The call itself reports or repairs an unreadable log.
            return None
        self.elapsed_seconds += time.monotonic() - start_time
        if is_interrupted():
            return None
        self.has_passed = verdict["has_unit"] and not (verdict.get("is_refused") and may_refuse)
        if is_long and not verdict["is_refused"]:
            with contextlib.suppress(OSError), path.open("a") as file:
                file.write(line)
        if verdict.get("changed_numbers"):
            self.is_repeatable = False
            if verdict["is_refused"] and may_refuse:
                self.session.job.stop()
                raise RefusedError(describe_difference(verdict))
            warn_of_results([describe_difference(verdict)])
        return verdict.get("unit_id")

    def kill_child(self) -> None:
        if self.child_id is not None:
            for kill in (os.kill, os.killpg):
                with contextlib.suppress(ProcessLookupError):
                    kill(self.child_id, signal.SIGKILL)

    def close(self) -> None:
        self.connection.close()
        self.kill_child()
        if self.child_id is not None:
            with contextlib.suppress(ChildProcessError):
                os.waitpid(self.child_id, 0)
        self.child_id = None
