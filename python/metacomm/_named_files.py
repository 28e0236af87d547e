"""The files that calls name. Those that have ever changed during a call may be the function's outputs."""

from __future__ import annotations

import hashlib
import itertools
import json
import os
import re
import stat
import sys
import time
from collections.abc import Iterable
from pathlib import Path

MAX_NAME_COUNT = 100_000
# Larger files are identified by size and modification time. The lower limit is for calls with many names.
MAX_DIGESTED_SIZE = 64 << 20
MAX_DIGESTED_SIZE_AMONG_MANY = 64 << 10
MANY_NAMES_COUNT = 1000
MAX_JOIN_DEPTH = 3
# A worker checks these files for each unit that starts a program.
MAX_WATCHED_COUNT = 300
MAX_NAME_LENGTH = 255
APPEND_PATTERN = re.compile(r">>\s*([^\s;&|]+)")
SHELL_CHARACTERS = "<>&|;'\""
# The workers of a killed job may have written for this long after its last status.
KILLED_JOB_NANOSECONDS = 10 * 10**9


def read_stamp(path: str) -> list[int] | None:
    """Returns the size and modification time of a regular file with contents."""
    try:
        status = os.stat(path)
    except (OSError, ValueError):
        return None
    return [status.st_size, status.st_mtime_ns] if stat.S_ISREG(status.st_mode) and status.st_size else None


def get_stamp_delay(stamp: list[int] | None) -> float:
    """Returns the seconds during which another write may leave `stamp` as it is."""
    if stamp is None:
        return 0
    resolution = 0.02 if stamp[1] % 10**9 else 2
    age = time.time() - stamp[1] / 1e9
    return resolution - max(age, 0) if abs(age) < resolution else 0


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


def select_file_names(strings: set[str]) -> list[str]:
    """Returns those that are most likely to name a file, except files to which a shell command appends."""
    words = {text.removeprefix("2>").strip(SHELL_CHARACTERS) for text in strings if text.isprintable()}
    words -= {name for text in strings for name in APPEND_PATTERN.findall(text)}
    names = [word for word in words if 0 < len(word) <= MAX_NAME_LENGTH]
    return sorted(names, key=lambda name: ("." not in name, name))[:MAX_WATCHED_COUNT]


def list_possible_paths(names: list[str]) -> list[str]:
    """Returns absolute paths, which need not exist, of the files that code with `names` may create."""
    parents = {
        os.path.dirname(name) for name in names if name.endswith(".py")
    }  # As in Path(__file__).parent.
    candidates = sorted({*names, *parents, *join_names([*names, *parents])})
    directories = [name for name in candidates if name.strip("/.") and os.path.isdir(name)]
    joined = (os.path.join(directory, name.lstrip("/")) for name in names for directory in directories)
    paths = itertools.islice(itertools.chain(names, joined), MAX_WATCHED_COUNT)
    return sorted({os.path.abspath(path) for path in paths})


def find_job_end_time(output_directory: Path) -> int:
    """In nanoseconds of the file system's clock. It is in the future while a job runs."""
    run_status, master_status = output_directory / "run_status.json", output_directory / "master_status.json"
    stamps = [read_stamp(str(path)) for path in (run_status, master_status)]
    has_ended = stamps[0] and json.loads(run_status.read_bytes()).get("ended_at")
    last_time = max((stamp[1] for stamp in stamps if stamp), default=0)
    return last_time + (0 if has_ended else KILLED_JOB_NANOSECONDS)


class NamedFiles:
    """Keeps DIR/calls/files.json: the excluded names and, during a call, the stamps of the others."""

    def __init__(self, output_directory: Path) -> None:
        self.record_path = output_directory / "calls" / "files.json"
        self.directory = os.getcwd()  # Of the current call.
        self.stamps: dict[str, list[int]] = {}
        self.excluded_names: set[str] = set()
        self.digests: dict[str, tuple[list[int] | None, str]] = {}  # By absolute path, with a reliable stamp.
        self.change_count = 0  # Of the files that the script has changed between calls.
        if not self.record_path.exists():
            return
        record = json.loads(self.record_path.read_bytes())
        self.excluded_names = set(record["excluded_names"])
        # Only a killed script leaves stamps. Modification times then tell which changes were the job's.
        start_time, end_time = self.record_path.stat().st_mtime_ns, find_job_end_time(output_directory)
        for name, old_stamp in record["stamps"].items():
            if (stamp := read_stamp(name)) and stamp != old_stamp and start_time <= stamp[1] <= end_time:
                self.excluded_names.add(name)

    def digest_files(self, strings: Iterable[str]) -> dict[str, str]:
        """At the start of a call: returns the digests of the files to compare, by their names."""
        names = sorted(strings)[:MAX_NAME_COUNT]
        size_limit = MAX_DIGESTED_SIZE if len(names) < MANY_NAMES_COUNT else MAX_DIGESTED_SIZE_AMONG_MANY
        if len(names) < MANY_NAMES_COUNT:
            names += sorted(join_names(names) - set(names))
        self.directory = os.getcwd()
        self.stamps = {
            name: stamp
            for name in names
            if name not in self.excluded_names and name.isprintable() and (stamp := read_stamp(name))
        }
        return {name: self.digest_file(name, stamp, size_limit) for name, stamp in self.stamps.items()}

    def digest_file(self, name: str, stamp: list[int], size_limit: int) -> str:
        path = os.path.join(self.directory, name)
        old_stamp, old_digest = self.digests.get(path, (None, ""))
        if stamp == old_stamp:
            return old_digest
        is_reliable = not get_stamp_delay(stamp)
        is_digested = stamp[0] <= size_limit and os.access(path, os.R_OK)
        digest = hashlib.sha256(Path(path).read_bytes()).hexdigest() if is_digested else repr(stamp)
        self.digests[path] = stamp if is_reliable else None, digest
        self.change_count += old_digest not in ("", digest)
        return digest

    def write_record(self) -> None:
        temporary_path = self.record_path.with_suffix(f".{os.getpid()}")
        with temporary_path.open("w") as file:
            json.dump({"excluded_names": sorted(self.excluded_names), "stamps": self.stamps}, file)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(self.record_path)

    def exclude_changed_files(self) -> None:
        """At the end of a call."""
        if not self.stamps or not self.record_path.exists():
            return
        for name, stamp in self.stamps.items():
            if read_stamp(os.path.join(self.directory, name)) != stamp:
                self.excluded_names.add(name)
                print(
                    f"metacomm: warning: {name} changed while the job was running. Unless the function "
                    "wrote it, `metacomm retry --units` computes the results again",
                    file=sys.stderr,
                )
        self.stamps = {}
        self.write_record()
