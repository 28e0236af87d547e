"""The files that a call names. Only a change while no job ran is known not to be the function's own."""

from __future__ import annotations

import json
import os
import stat
from collections.abc import Iterable
from pathlib import Path

from ._function.modules import compute_digest

MAX_NAME_COUNT = 100_000
# Beyond this total, files are identified by size and modification time.
MAX_DIGESTED_SIZE = 64 << 20
# The workers of a killed job may have written for this long after its last status.
KILLED_JOB_SECONDS = 10.0


def find_job_end_time(output_directory: Path) -> float:
    """In the file system's clock. It is in the future while a job runs, or if none has run."""
    try:
        paths = [output_directory / name for name in ("run_status.json", "master_status.json")]
        has_ended = json.loads(paths[0].read_bytes()).get("ended_at")
        return max(path.stat().st_ctime for path in paths) + (0 if has_ended else KILLED_JOB_SECONDS)
    except FileNotFoundError:
        return float("inf")


def describe_files(names: Iterable[str], output_directory: Path) -> tuple[dict[str, str], list[str]]:
    """Returns the digests of the `names` that are files, and those that have changed since the job's end."""
    digests, edited_names = {}, []
    end_time, total_size = find_job_end_time(output_directory), 0
    for name in sorted(names)[:MAX_NAME_COUNT]:
        try:
            status = os.stat(name)
            if not (stat.S_ISREG(status.st_mode) and status.st_size and name.isprintable()):
                continue
            if total_size + status.st_size > MAX_DIGESTED_SIZE:
                digests[name] = f"{status.st_size} bytes of time {status.st_mtime_ns}"
            else:
                digests[name] = compute_digest(Path(name).read_bytes())
                total_size += status.st_size
        except (OSError, ValueError):
            continue
        # A link that points to another file than before is as new as that change.
        if max(status.st_ctime, os.lstat(name).st_ctime) > end_time:
            edited_names.append(name)
    return digests, edited_names
