"""Runs `metacomm node` on a machine of the master, a replica or a gateway, and samples status and memory."""

import argparse
import contextlib
import json
import subprocess
import sys
from pathlib import Path

import psutil

from .event_log import append_event

SAMPLE_INTERVAL_SECONDS = 2


def sample_processes(root: psutil.Process, events_path: Path) -> None:
    for process in root.children(recursive=True):
        with contextlib.suppress(psutil.Error, OSError, IndexError):
            is_master = process.environ().get("METACOMM_RANK") == "0"
            role = "master" if is_master else process.cmdline()[1]
            kilobytes = int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0])
            values = {"peak_megabytes": kilobytes * 1024 / 1e6, "cpu_seconds": sum(process.cpu_times()[:2])}
            append_event(events_path, "process", role=role, pid=process.pid, **values)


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

    append_event(arguments.events, "launch", workers=0)
    command = [arguments.metacomm, "node", "--job", arguments.job, "--host", arguments.host]
    node = psutil.Popen([*command, "--output", arguments.output, "--", *arguments.program])
    exit_status = None
    while exit_status is None:
        with contextlib.suppress(psutil.TimeoutExpired, subprocess.TimeoutExpired):
            sample_processes(node, arguments.events)
            exit_status = int(node.wait(SAMPLE_INTERVAL_SECONDS))
        sample_status(arguments.output, arguments.events)
    append_event(arguments.events, "exit", host=arguments.host, status=exit_status)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
