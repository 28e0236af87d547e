"""Measures how busy two emulated sites stay while the master's site is down, and the size of their spools.

Usage: site_autonomy.py FLOOD_ENSEMBLE DIRECTORY [--control]. `metacomm` must be on PATH.
"""

import argparse
import json
import subprocess
import time
from pathlib import Path

HOST_COUNT, CORE_COUNT, UNIT_SECONDS = 4, 8, 2
WARM_UP_SECONDS, WINDOW_SECONDS, REBOOT_SECONDS = 25, 90, 5
HOSTS = f"emulate_hosts = {{ count = {HOST_COUNT}, cores = {CORE_COUNT} }}"
LINK = 'emulate = { bandwidth = "20Mbit/s", delay = "80ms" }'
CONFIGURATION = f"""reissue_timeout = "10s"
site = [
  {{ name = "home", {HOSTS} }},
  {{ name = "batch", {HOSTS}, emulate_batch = {{ time_limit = "60s", queue_wait = "1s" }} }},
  {{ name = "ssh", {HOSTS} }},
]
link = [
  {{ sites = ["home", "batch"], {LINK} }},
  {{ sites = ["home", "ssh"], {LINK} }},
  {{ sites = ["batch", "ssh"], {LINK} }},
]
"""
REBOOT = f"""[[fault]]
at = "{WARM_UP_SECONDS + 20}s"
action = "kill"
role = "host"
site = "ssh"
duration = "{REBOOT_SECONDS}s"
"""
OUTAGE = f"""[[fault]]
at = "{WARM_UP_SECONDS}s"
action = "kill"
role = "site"
site = "home"
duration = "{WINDOW_SECONDS + 10}s"
"""


def measure_busy_shares(trace_path: Path, begin: float, end: float) -> dict[str, float]:
    """Counts only the executions that have ended."""
    start_times: dict[tuple[str, str], float] = {}
    seconds = {"batch": 0.0, "ssh": 0.0}
    for line in trace_path.read_text().splitlines():
        event, event_time, unit_id, pid, site = line.split()
        if event == "start":
            start_times[unit_id, pid] = float(event_time)
        elif site in seconds:
            seconds[site] += max(0.0, min(float(event_time), end) - max(start_times[unit_id, pid], begin))
    return {site: total / (HOST_COUNT * CORE_COUNT * (end - begin)) for site, total in seconds.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--control", action="store_true", help="Only the host's reboot, and no outage")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    (directory / "sites.toml").write_text(CONFIGURATION)
    (directory / "faults.toml").write_text(REBOOT if arguments.control else OUTAGE + REBOOT)
    command = [
        "metacomm",
        "run",
        "--quiet",
        "--config",
        "sites.toml",
        "--faults",
        "faults.toml",
        "--output",
        "out",
    ]
    program = [arguments.program.resolve(), "--members", "20000", "--unit-seconds", str(UNIT_SECONDS)]
    begin = time.time() + WARM_UP_SECONDS
    with subprocess.Popen([*command, "--", *program, "--trace", directory / "trace"], cwd=directory):
        time.sleep(WARM_UP_SECONDS + WINDOW_SECONDS + 2 * UNIT_SECONDS)
        spool_size = sum(path.stat().st_size for path in directory.glob("out/testbed/sites/ssh/**/*.spool"))
        lines = [line.split() for line in (directory / "trace").read_text().splitlines()]
        result_count = sum(
            words[0] == "end" and words[4] == "ssh" and float(words[1]) > begin for words in lines
        )
        time.sleep(20)
        subprocess.run(["metacomm", "cancel", directory / "out"], check=True)
    shares = measure_busy_shares(directory / "trace", begin, begin + WINDOW_SECONDS)
    print(json.dumps({"busy_shares": shares, "spool_bytes_per_result": round(spool_size / result_count)}))


if __name__ == "__main__":
    main()
