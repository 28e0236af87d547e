"""Temporary directories of one run."""

import contextlib
import shutil
import subprocess
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from .job import Options
from .record import BenchmarkError

MEMORY_DIRECTORY = Path("/dev/shm")
KEPT_FILE_SIZE_LIMIT = 1 << 20


@contextlib.contextmanager
def create_run_directory(options: Options, name: str, is_in_memory: bool = False) -> Iterator[Path]:
    """After an error on disk, only the small files are kept, which include the logs."""
    parent = MEMORY_DIRECTORY if is_in_memory else options.scratch_directory
    directory = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=parent))
    has_failed = False
    try:
        yield directory
    except Exception:
        has_failed = True
        raise
    finally:
        if options.should_keep_output:
            print(f"  kept {directory}", flush=True)
        elif has_failed and any(directory.glob("*.log")):
            for path in directory.rglob("*"):
                if path.is_file() and path.suffix != ".log" and path.stat().st_size > KEPT_FILE_SIZE_LIMIT:
                    path.unlink()
            print(f"  kept the logs in {directory}", flush=True)
        else:
            shutil.rmtree(directory, ignore_errors=True)


def run_verifier(command: Sequence[object], environment: Mapping[str, str] | None = None) -> None:
    completed = subprocess.run(list(map(str, command)), env=environment, capture_output=True, text=True)
    if completed.returncode != 0:
        raise BenchmarkError(
            f"verification failed: {command[0]}: {(completed.stderr + completed.stdout)[-2000:]}"
        )
