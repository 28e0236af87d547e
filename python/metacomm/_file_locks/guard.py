"""The audit hook of a worker, and the rules for repeating a unit."""

from __future__ import annotations

import contextlib
import errno
import fcntl
import os
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from .._named_files import get_stamp_delay, read_stamp
from .host_claims import claim_path, has_host_local_locks, is_on_device_of, make_sharing_error
from .lock_file import (
    LOCK_FILE_NAME,
    WATCHDOG_THREAD_NAME,
    compute_lock_offset,
    format_warning,
    open_lock_file,
    try_lock,
    wait_for_lock,
)

PROGRAM_EVENTS = {"subprocess.Popen", "os.system", "os.posix_spawn", "os.fork"}
# The index of the argument that is the replaced path.
REPLACEMENT_EVENTS = {
    "os.link": 1,
    "os.remove": 0,
    "os.rename": 1,
    "os.symlink": 1,
    "shutil.copytree": 1,
    "shutil.rmtree": 0,
}
AUDITED_EVENTS = {"open", "tempfile.mkdtemp", *PROGRAM_EVENTS, *REPLACEMENT_EVENTS}
# Units share a log or a memory-mapped array on purpose.
SHARING_SOURCE_FILES = ("/logging/__init__.py", "/memmap.py")
MAX_REPEAT_COUNT = 3
CACHE_DIRECTORY_NAMES = {"__pycache__", ".cache"}


class FileConflict(BaseException):
    """Ends an execution that may have read another unit's file. `except Exception` does not catch it."""


class FileGuard:
    """In a worker. A unit that opens no file and starts no program makes no system call here."""

    def __init__(self) -> None:
        self.directory = os.getcwd()
        self.process_id = os.getpid()
        self.mutex = threading.RLock()
        self.is_auditing = self.is_in_hook = self.has_warned = False
        self.appended_paths: set[str] = set()
        self.named_paths: list[str] = []
        self.expects_program = False
        self.conflict_count = 0  # Of consecutive executions during which a named file changed.
        self.descriptor: int | None = None
        self.claim_links: list[str] = []
        self.packed_row = b""
        self.reset_unit()
        sys.addaudithook(self.make_audit_hook())

    def reset_unit(self) -> None:
        while self.claim_links:
            with contextlib.suppress(FileNotFoundError):
                os.remove(self.claim_links.pop())
        if self.descriptor is not None:
            os.close(self.descriptor)
        self.descriptor = None
        self.is_alone = False
        self.locked_paths: set[str] = set()
        self.created_paths: set[str] = set()
        self.repeat_count = 0
        self.private_directories: tuple[str, ...] = ("/dev/", "/proc/")
        self.reset_execution()

    def reset_execution(self) -> None:
        self.has_used_files = self.has_started_program = self.is_invalid = False
        self.read_stamps: dict[str, list[int] | None] = {}
        self.named_stamps: dict[str, list[int] | None] = {}
        self.changed_paths: set[str] = set()
        self.overwritten_paths: set[str] = set()

    def prepare_call(self, named_paths: list[str], starts_programs: bool) -> None:
        if named_paths != self.named_paths:
            self.named_paths, self.expects_program, self.conflict_count = named_paths, starts_programs, 0

    def call_function(self, function: Callable[[bytes], Any], packed_row: bytes) -> Any:
        """Repeats the call until no other unit can have changed its files."""
        self.packed_row = packed_row
        while True:
            if self.expects_program:
                self.watch_named_files()
            self.is_auditing = True
            try:
                result = function(packed_row)
            except BaseException:
                if self.finish_execution():
                    raise
            else:
                if self.finish_execution():
                    return result

    def finish_execution(self) -> bool:
        """Returns whether its outcome is valid."""
        self.is_auditing = False
        if not self.has_used_files:
            return True
        with self.mutex:
            if self.has_started_program and not self.is_invalid:
                self.expects_program = True
                for path in self.named_paths:
                    self.check_named_file(path)
                changed_paths = self.changed_paths
                self.conflict_count = self.conflict_count + 1 if changed_paths else 0
                if changed_paths and not self.is_alone:
                    if self.conflict_count > 1:
                        self.report_contention(min(changed_paths))
                    self.reset_unit()
                    if self.conflict_count > 1 and has_host_local_locks(self.directory):
                        self.conflict_count = 0
                        raise make_sharing_error(min(changed_paths))
                    return False
            is_valid = not self.is_invalid
            if is_valid or (self.conflict_count > 1 and not self.is_alone):
                self.reset_unit()
            else:
                self.reset_execution()
            return is_valid

    def lock_unit(self) -> int:
        self.has_used_files = True
        if self.descriptor is None:
            # One change may be the user's edit, after which all workers must not wait for each other.
            self.is_alone = self.conflict_count > 1
            operation = fcntl.LOCK_EX if self.is_alone else fcntl.LOCK_SH
            try:
                self.descriptor = open_lock_file(self.directory, operation)
            except OSError:  # The working directory is read-only, or its file system has no locks.
                self.descriptor = open_lock_file(os.environ["METACOMM_JOB_DIRECTORY"], operation)
        return self.descriptor

    def watch_named_files(self) -> None:
        self.lock_unit()
        if not self.named_stamps:
            self.named_stamps = {path: read_stamp(path) for path in self.named_paths}
            time.sleep(max(map(get_stamp_delay, self.named_stamps.values()), default=0))

    def check_named_file(self, path: str) -> None:
        """A lock on `path` is not enough, because another unit's program takes none."""
        is_watched = path in self.named_stamps and path not in self.appended_paths
        if is_watched and path not in self.overwritten_paths and read_stamp(path) != self.named_stamps[path]:
            self.changed_paths.add(path)

    def report_contention(self, path: str) -> None:
        if not self.has_warned and self.descriptor is not None:
            self.has_warned = True
            print(format_warning(path), file=sys.stderr)
            os.pwrite(self.descriptor, os.fsencode(path) + b"\n", 0)

    def acquire_lock(self, descriptor: int, offset: int, reported_path: str | None) -> bool:
        """Returns whether another unit held it."""
        if try_lock(descriptor, offset):
            return False
        if reported_path:
            self.report_contention(reported_path)
        try:
            wait_for_lock(descriptor, offset)
        except OSError as error:
            if error.errno != errno.EDEADLK:
                raise
            self.conflict_count, self.is_invalid = 2, True
            raise FileConflict() from None
        return True

    def lock_path(self, path: str) -> None:
        if path in self.locked_paths:
            return
        descriptor = self.lock_unit()
        key = os.fsencode(os.path.realpath(path))
        offset, row_offset = compute_lock_offset(key), compute_lock_offset(key + self.packed_row)
        # A second execution of a slow unit waits without a warning.
        has_waited = self.acquire_lock(descriptor, row_offset, None)
        has_waited |= self.acquire_lock(descriptor, offset, path)
        if has_host_local_locks(self.directory) and is_on_device_of(path, self.directory):
            link_path = os.path.join(self.directory, f"{LOCK_FILE_NAME}.{offset:x}")
            with contextlib.suppress(PermissionError):  # The working directory is read-only.
                claim_path(link_path, path, f"{row_offset:x}")
                self.claim_links.append(link_path)
        self.locked_paths.add(path)
        # A unit that edits a file in place has read it without the lock, which the next execution keeps.
        if path not in self.read_stamps or path in self.created_paths:
            return
        # The unit's own program may have changed it, under a name that is new in each execution.
        has_changed = self.read_stamps[path] != read_stamp(path) and self.repeat_count < MAX_REPEAT_COUNT
        if has_waited or has_changed:
            self.repeat_count += 1
            self.is_invalid = True
            raise FileConflict(path)

    def handle_event(self, event: str, arguments: tuple[Any, ...], source_file: str) -> None:
        if event in PROGRAM_EVENTS:
            self.has_started_program = True
            self.watch_named_files()
            return
        name = arguments[REPLACEMENT_EVENTS.get(event, 0)]
        # shutil.rmtree passes names that are relative to a descriptor.
        if isinstance(name, int) or (event == "os.remove" and arguments[1] not in (None, -1)):
            return
        try:
            path = os.path.abspath(os.fsdecode(name))
        except FileNotFoundError:  # The function has removed its working directory.
            return
        if f"{path}/".startswith(self.private_directories) or not CACHE_DIRECTORY_NAMES.isdisjoint(
            path.split("/")
        ):
            return
        self.has_used_files = True
        self.check_named_file(path)
        flags = arguments[2] if event == "open" else os.O_WRONLY
        if event == "tempfile.mkdtemp":
            self.private_directories += (path + "/",)
        elif flags & os.O_APPEND or source_file.endswith(SHARING_SOURCE_FILES):
            self.appended_paths.add(path)
        elif flags & os.O_ACCMODE == os.O_RDONLY:
            self.read_stamps.setdefault(path, read_stamp(path))
        elif flags & os.O_EXCL:
            if not os.path.lexists(path):
                self.created_paths.add(path)
        # tempfile.NamedTemporaryFile passes its directory to open.
        elif event != "open" or not os.path.isdir(path):
            self.lock_path(path)
            if flags & os.O_TRUNC:
                self.overwritten_paths.add(path)
                if path not in self.read_stamps:
                    self.changed_paths.discard(path)

    def make_audit_hook(self) -> Callable[[str, tuple[Any, ...]], None]:
        """The interpreter calls a plain function faster than a bound method."""

        def audit_event(event: str, arguments: tuple[Any, ...]) -> None:
            if event not in AUDITED_EVENTS or not self.is_auditing:
                return
            # A forked child, or the watchdog, would wait for its own unit.
            if os.getpid() != self.process_id or threading.current_thread().name == WATCHDOG_THREAD_NAME:
                return
            with self.mutex:
                if self.is_auditing and not self.is_in_hook:
                    self.is_in_hook = True
                    try:
                        self.handle_event(event, arguments, sys._getframe(1).f_code.co_filename)
                    finally:
                        self.is_in_hook = False

        return audit_event
