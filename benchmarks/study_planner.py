#!/usr/bin/env python3
"""Measures a study's master on this machine: its start, restart and memory, and the delay of a reader."""

import argparse
import csv
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

LARGE_STUDY = """table = "events.csv"
[[stage]]
name = "runoff"
command = ["sh", "-c", "echo {rain}; echo {rain} > flow"]
output_column = ["peak=-,shape=scalar"]
output_file = ["flow=flow,store=temporary"]
[[stage]]
name = "flood"
where = ["runoff.peak>10"]
highest = { count = 15, by = ["runoff.peak"], group_by = "year" }
command = ["cp", "{runoff.flow}", "depth"]
output_column = ["depth=depth,shape=scalar"]
[[stage]]
name = "loss"
command = ["echo", "1{flood.depth?}"]
output_column = ["cost=-,shape=scalar"]
[[stage]]
name = "share"
command = ["echo", "{loss.cost}", "{runoff.peak}"]
"""
LINKED_SITES = """[[site]]
name = "home"
workers = 0
[[site]]
name = "away"
workers = 2
[[link]]
sites = ["home", "away"]
emulate = { delay = "40ms" }
"""
ROUND_TRIP_SECONDS = 0.08
CHAIN_LENGTH = 40


def start_study(directory: Path, *options: str) -> "subprocess.Popen[bytes]":
    command = ["metacomm", "run", "--quiet", "--study", "study.toml", "--output", "output", *options]
    return subprocess.Popen(command, cwd=directory)


def wait_for_status(directory: Path, predicate: Callable[[dict[str, Any]], bool]) -> dict[str, Any]:
    path = directory / "output/master_status.json"
    while not path.exists() or not predicate(status := json.loads(path.read_text())):
        time.sleep(0.05)
    return status


def find_master(directory: Path) -> int:
    processes = json.loads((directory / "output/processes.json").read_text())["processes"]
    return next(int(process["pid"]) for process in processes if process["role"] == "master")


def read_peak_mebibytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


def measure_size(directory: Path, row_count: int, saved_count: int, worker_count: int) -> None:
    generator = random.Random(1)
    rows = "".join(f"{generator.uniform(0, 100):.3f},{row // 100}\n" for row in range(row_count))
    (directory / "events.csv").write_text("rain,year\n" + rows)
    (directory / "study.toml").write_text(LARGE_STUDY)
    start_time = time.monotonic()
    process = start_study(directory, "--workers", str(worker_count))
    wait_for_status(directory, lambda status: bool(status["stages"]) and status["saved_count"] > 0)
    print(f"first result after {time.monotonic() - start_time:.1f} s")
    status = wait_for_status(directory, lambda status: status["saved_count"] >= saved_count)
    print(f"peak memory of the master: {read_peak_mebibytes(find_master(directory))} MiB")
    start_time = time.monotonic()
    os.kill(find_master(directory), signal.SIGKILL)
    wait_for_status(
        directory, lambda later: later["incarnation"] != status["incarnation"] and bool(later["stages"])
    )
    print(f"restart with {status['saved_count']} results: {time.monotonic() - start_time:.1f} s")
    time.sleep(2)
    print(f"peak memory of the restarted master: {read_peak_mebibytes(find_master(directory))} MiB")
    subprocess.run(["metacomm", "cancel", "output"], cwd=directory, check=True)
    process.wait()


def measure_delay(directory: Path) -> None:
    text = 'table = "events.csv"\n'
    for index in range(CHAIN_LENGTH):
        previous = f"{{stage{index - 1}.time}}" if index > 0 else "0"
        text += f'[[stage]]\nname = "stage{index}"\noutput_column = ["time=-,shape=scalar"]\n'
        text += f'command = ["sh", "-c", "date +%s.%4N # {previous}"]\n'
    (directory / "study.toml").write_text(text)
    (directory / "events.csv").write_text("x\n1\n")
    (directory / "sites.toml").write_text(LINKED_SITES)
    start_study(directory, "--config", "sites.toml").wait()
    times = []
    for index in range(CHAIN_LENGTH):
        command = ["metacomm", "export", "output", "--stage", f"stage{index}", "--format", "csv"]
        lines = subprocess.check_output(command, cwd=directory, text=True).splitlines()
        times.append(float(next(csv.DictReader(lines))["time"]))
    delays = [1000 * (end - start - ROUND_TRIP_SECONDS) for start, end in zip(times, times[1:], strict=False)]
    print(f"a round trip plus: median {statistics.median(delays):.0f} ms, maximum {max(delays):.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["size", "delay"])
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--saved", type=int, default=5000, help="the number of results before the restart")
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        if arguments.measurement == "size":
            measure_size(Path(name), arguments.rows, arguments.saved, arguments.workers)
        else:
            measure_delay(Path(name))


if __name__ == "__main__":
    main()
