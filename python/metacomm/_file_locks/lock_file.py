"""The lock file in the job's working directory. Each lock is one byte of it."""

from __future__ import annotations

import contextlib
import fcntl
import hashlib
import os
import signal
import sys
import threading
from pathlib import Path

from .._named_files import read_stamp
from .host_claims import ADVICE

LOCK_FILE_NAME = ".metacomm-locks"
# A unit that uses files holds this byte: shared, or exclusively to run alone.
UNIT_OFFSET = 0
MAX_STOPPED_SECONDS = 10
WATCHDOG_THREAD_NAME = "metacomm-lock-watchdog"


def list_stopped_holders(descriptor: int) -> set[int]:
    """Returns the ids of this host's processes that have a lock in the file and are stopped."""
    inode_suffix, process_ids = f":{os.fstat(descriptor).st_ino}", set()
    for fields in map(str.split, Path("/proc/locks").read_text().splitlines()):
        if fields[1] == "POSIX" and fields[5].endswith(inode_suffix):
            with contextlib.suppress(OSError):
                directory = Path("/proc", fields[4])
                is_stopped = (directory / "stat").read_bytes().rpartition(b")")[2].split()[0] == b"T"
                if is_stopped and any(
                    os.path.samestat(path.stat(), os.fstat(descriptor))
                    for path in (directory / "fd").iterdir()
                ):
                    process_ids.add(int(fields[4]))
    return process_ids


def kill_stopped_holders(descriptor: int, has_lock: threading.Event) -> None:
    """The job repeats the unit of a stopped worker, which would wait for ever for that worker's locks."""
    stopped_seconds: dict[int, int] = {}
    while not has_lock.wait(1):
        stopped_seconds = {
            holder: stopped_seconds.get(holder, 0) + 1 for holder in list_stopped_holders(descriptor)
        }
        for process_id, seconds in stopped_seconds.items():
            if seconds > MAX_STOPPED_SECONDS:
                print(
                    f"metacomm: killing the stopped worker {process_id}, which holds a lock", file=sys.stderr
                )
                with contextlib.suppress(OSError):
                    os.kill(process_id, signal.SIGKILL)


def try_lock(descriptor: int, offset: int, operation: int = fcntl.LOCK_EX) -> bool:
    try:
        fcntl.lockf(descriptor, operation | fcntl.LOCK_NB, 1, offset)
    except (BlockingIOError, PermissionError):
        return False
    return True


def wait_for_lock(descriptor: int, offset: int, operation: int = fcntl.LOCK_EX) -> None:
    """Raises OSError with EDEADLK if the holder waits for this process."""
    has_lock = threading.Event()
    threading.Thread(
        name=WATCHDOG_THREAD_NAME, target=kill_stopped_holders, args=(descriptor, has_lock), daemon=True
    ).start()
    try:
        fcntl.lockf(descriptor, operation, 1, offset)
    finally:
        has_lock.set()


def open_lock_file(directory: str, operation: int) -> int:
    """Returns a descriptor that holds UNIT_OFFSET. The script of another job may remove the file."""
    path = os.path.join(directory, LOCK_FILE_NAME)
    while True:
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)
        try:
            if not try_lock(descriptor, UNIT_OFFSET, operation):
                wait_for_lock(descriptor, UNIT_OFFSET, operation)
            with contextlib.suppress(FileNotFoundError):
                if os.path.samestat(os.fstat(descriptor), os.stat(path)):
                    return descriptor
        except OSError:
            os.close(descriptor)
            raise
        os.close(descriptor)


class LockFileMonitor:
    """In the script: reports the path that a waiting worker has written into the lock file."""

    def __init__(self, directory: str) -> None:
        self.path = os.path.join(directory, LOCK_FILE_NAME)
        self.has_warned = False

    def report_contention(self) -> None:
        if not self.has_warned and read_stamp(self.path):
            self.has_warned = True
            with contextlib.suppress(OSError), open(self.path, errors="replace") as file:
                print(format_warning(file.readline().strip()), file=sys.stderr)

    def remove_unused_file(self) -> None:
        with contextlib.suppress(OSError), open(self.path, "r+b") as file:
            if try_lock(file.fileno(), UNIT_OFFSET):
                os.remove(self.path)


def format_warning(path: str) -> str:
    return f"metacomm: warning: several units write {path}, so they run one at a time; {ADVICE}"


def compute_lock_offset(key: bytes) -> int:
    return UNIT_OFFSET + 1 + int.from_bytes(hashlib.sha256(key).digest()[:7], "big")
