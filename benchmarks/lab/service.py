"""Runs `metacomm node` on a machine of the master, a replica or a gateway, and samples what it does."""

import argparse
import contextlib
import json
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from .event_log import append_event
from .log_positions import read_commit_position
from .thread_samples import profile_kernel, sample_threads

SAMPLE_INTERVAL_SECONDS = 2
COMMIT_INTERVAL_SECONDS = 0.01
THREAD_INTERVAL_SECONDS = 0.047  # No multiple of a timer of metacomm.


def list_processes() -> list[psutil.Process]:
    return [process for process in psutil.Process().children(recursive=True) if is_job_process(process)]


def is_job_process(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.Error):
        return process.name() not in ("sh", "perf", "sleep")
    return False


def sample_commits(output: Path, events_path: Path) -> None:
    """Never returns. Appends an event whenever the commit position of a log on this machine has grown."""
    last_position = 0
    while True:
        paths = [*output.glob("log/commit"), *output.glob("*/*/commit"), *output.glob("*/*/log/commit")]
        samples = []
        for _ in range(round(SAMPLE_INTERVAL_SECONDS / COMMIT_INTERVAL_SECONDS)):
            time.sleep(COMMIT_INTERVAL_SECONDS)
            with contextlib.suppress(OSError):
                if (position := max(map(read_commit_position, paths), default=0)) > last_position:
                    samples.append((round(time.time(), 3), last_position := position))
        if samples:
            append_event(events_path, "commits", samples=samples)


def sample_status(output: Path, events_path: Path) -> None:
    for path in [output / "master_status.json", *output.glob("holders/*/master_status.json")]:
        with contextlib.suppress(OSError, ValueError):
            status = json.loads(path.read_text())
            status.pop("running_units", None)
            append_event(events_path, "status", status=status)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.lab.service", description=__doc__)
    add = parser.add_argument
    add("--metacomm", default="metacomm")
    add("--job", type=Path, required=True)
    add("--host", required=True, help="the name of this machine in the job")
    add("--output", type=Path, required=True, help="for the log and the spools")
    add("--events", type=Path, required=True, metavar="FILE")
    add("program", nargs="+")
    arguments = parser.parse_args()

    append_event(arguments.events, "launch", workers=0, host=arguments.host)
    command = [arguments.metacomm, "node", "--job", arguments.job, "--host", arguments.host]
    node = psutil.Popen([*command, "--output", arguments.output, "--", *arguments.program])
    samplers: list[Callable[[], None]] = [
        lambda: sample_threads(list_processes, arguments.events, THREAD_INTERVAL_SECONDS, 5),
        lambda: sample_commits(arguments.output, arguments.events),
        lambda: profile_kernel(arguments.events),
    ]
    for sampler in samplers:
        threading.Thread(target=sampler, daemon=True).start()
    exit_status = None
    while exit_status is None:
        with contextlib.suppress(psutil.TimeoutExpired, subprocess.TimeoutExpired):
            exit_status = int(node.wait(SAMPLE_INTERVAL_SECONDS))
        sample_status(arguments.output, arguments.events)
    append_event(arguments.events, "exit", host=arguments.host, status=exit_status)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
