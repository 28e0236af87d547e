"""The files that calls name. Those that have ever changed while the job ran may be the function's outputs."""

from __future__ import annotations

import hashlib
import itertools
import json
import os
import stat
import sys
from collections.abc import Iterable
from pathlib import Path

MAX_NAME_COUNT = 100_000
# Larger files are identified by size and modification time. The lower limit is for calls with many names.
MAX_DIGESTED_SIZE = 64 << 20
MAX_DIGESTED_SIZE_AMONG_MANY = 64 << 10
MANY_NAMES_COUNT = 1000
MAX_JOIN_DEPTH = 3
# The workers of a killed job may have written for this long after its last status.
KILLED_JOB_NANOSECONDS = 10 * 10**9


def read_stamp(path: str) -> list[int] | None:
    """Returns the size and modification time of a regular file with contents."""
    try:
        status = os.stat(path)
    except (OSError, ValueError):
        return None
    return [status.st_size, status.st_mtime_ns] if stat.S_ISREG(status.st_mode) and status.st_size else None


def join_names(names: list[str]) -> set[str]:
    """Returns the paths that exist among those that code such as `DIRECTORY / "rain.csv"` can make."""
    parts = {name.strip("/") for name in names if name.isprintable()} - {"", os.curdir, os.pardir}
    paths: set[str] = set()
    directories = [name for name in names if name.strip("/.") and os.path.isdir(name)]
    for _ in range(MAX_JOIN_DEPTH):
        joined = itertools.starmap(os.path.join, itertools.product(directories, sorted(parts)))
        existing = set(filter(os.path.exists, itertools.islice(joined, MAX_NAME_COUNT)))
        directories = sorted(filter(os.path.isdir, existing))
        paths |= existing
    return paths


def find_job_end_time(output_directory: Path) -> int:
    """In nanoseconds of the file system's clock. It is in the future while a job runs."""
    run_status, master_status = output_directory / "run_status.json", output_directory / "master_status.json"
    stamps = [read_stamp(str(path)) for path in (run_status, master_status)]
    has_ended = stamps[0] and json.loads(run_status.read_bytes()).get("ended_at")
    last_time = max((stamp[1] for stamp in stamps if stamp), default=0)
    return last_time + (0 if has_ended else KILLED_JOB_NANOSECONDS)


class NamedFiles:
    """Keeps DIR/calls/files.json: the excluded names and, until the script ends, the stamps of the others."""

    def __init__(self, output_directory: Path) -> None:
        self.record_path = output_directory / "calls" / "files.json"
        self.seen_names: set[str] = set()
        self.paths: dict[str, str] = {}  # Absolute, by name.
        self.stamps: dict[str, list[int]] = {}
        self.excluded_names: set[str] = set()
        self.start_time = 0
        if not self.record_path.exists():
            return
        record = json.loads(self.record_path.read_bytes())
        self.excluded_names = set(record["excluded_names"])
        # Only a killed script leaves stamps. Modification times then tell which changes were the job's.
        start_time = record["start_time"] or self.record_path.stat().st_mtime_ns
        end_time = find_job_end_time(output_directory)
        for name, old_stamp in record["stamps"].items():
            if (stamp := read_stamp(name)) and stamp != old_stamp and start_time <= stamp[1] <= end_time:
                self.excluded_names.add(name)

    def add_names(self, names: Iterable[str]) -> dict[str, str]:
        """Returns the digests of those that are files to compare, and that no earlier call has named."""
        new_names = sorted(set(names) - self.seen_names)
        size_limit = MAX_DIGESTED_SIZE if len(new_names) < MANY_NAMES_COUNT else MAX_DIGESTED_SIZE_AMONG_MANY
        if len(new_names) < MANY_NAMES_COUNT:
            new_names += sorted(join_names(new_names) - self.seen_names - set(new_names))
        digests = {}
        for name in itertools.islice(new_names, MAX_NAME_COUNT - len(self.seen_names)):
            self.seen_names.add(name)
            if name in self.excluded_names or not name.isprintable() or not (stamp := read_stamp(name)):
                continue
            self.paths[name], self.stamps[name] = os.path.join(os.getcwd(), name), stamp
            is_digested = stamp[0] <= size_limit and os.access(name, os.R_OK)
            digests[name] = (
                hashlib.sha256(Path(name).read_bytes()).hexdigest() if is_digested else repr(stamp)
            )
        return digests

    def write_record(self) -> None:
        record = {
            "excluded_names": sorted(self.excluded_names),
            "stamps": self.stamps,
            "start_time": self.start_time,
        }
        temporary_path = self.record_path.with_suffix(f".{os.getpid()}")
        with temporary_path.open("w") as file:
            json.dump(record, file)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(self.record_path)
        self.start_time = self.start_time or self.record_path.stat().st_mtime_ns

    def exclude_changed_files(self) -> None:
        """After the job's end."""
        if not self.start_time or not self.record_path.exists():
            return
        for name, stamp in self.stamps.items():
            if read_stamp(self.paths[name]) != stamp:
                self.excluded_names.add(name)
                print(
                    f"metacomm: warning: {name} changed while the job was running. Unless this script "
                    "wrote it, `metacomm retry --units` computes the results again",
                    file=sys.stderr,
                )
        self.stamps = {}
        self.write_record()
