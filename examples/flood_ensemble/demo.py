"""Runs the flood ensemble on the three-site testbed with faults, and verifies every result."""

import argparse
import json
import shlex
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

EXAMPLE_DIRECTORY = Path(__file__).resolve().parent
MEMBER_COUNT = 6000
UNIT_SECONDS = 0.25


def run_step(title: str, *command: object) -> None:
    arguments = [str(argument) for argument in command]
    print(f"\n== {title}\n$ {shlex.join(arguments)}", flush=True)
    if exit_status := subprocess.run(arguments).returncode:
        sys.exit(f"demo failed: {arguments[0]} exited with status {exit_status}")


def print_summary(metacomm: Path, output_directory: Path, elapsed_seconds: float) -> None:
    status = json.loads(subprocess.check_output([metacomm, "status", output_directory, "--json"]))
    lines = (output_directory / "testbed/events.jsonl").read_text().splitlines()
    events = [event for event in map(json.loads, lines) if "error" not in event]
    kill_counts = Counter(event["role"] for event in events if event["action"] == "kill")
    cut_count = sum(event["action"] == "cut" for event in events)
    print(
        f"\n== Summary\n"
        f"Saved {status['saved_count']} of {status['unit_count']} members in {elapsed_seconds:.0f} s, "
        f"on three sites with different ABIs.\n"
        f"Faults survived: {kill_counts['worker']} worker kills, {kill_counts['gateway']} gateway kill, "
        f"{kill_counts['master']} master kill, {cut_count} site cut.\n"
        f"Every field of every result equals a local computation.\n"
        f"Next: {metacomm} export {output_directory} --format netcdf --output flood.nc"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    build_directory = parser.parse_args().build_directory
    metacomm = build_directory / "bin/metacomm"
    program = [build_directory / "bin/flood_ensemble", "--members", MEMBER_COUNT]
    output_directory = build_directory / "demo-output"
    shutil.rmtree(output_directory, ignore_errors=True)

    options = ["--config", EXAMPLE_DIRECTORY / "demo_sites.toml", "--output", output_directory]
    options += ["--faults", EXAMPLE_DIRECTORY / "demo_faults.toml"]
    padding = ["--unit-seconds", UNIT_SECONDS]
    start_time = time.monotonic()
    run_step("Running the ensemble with faults", metacomm, "run", *options, "--", *program, *padding)
    elapsed_seconds = time.monotonic() - start_time
    run_step("Checking the result log", metacomm, "verify", output_directory)
    run_step("Recomputing every member", *program, "--verify", output_directory)
    print_summary(metacomm, output_directory, elapsed_seconds)


if __name__ == "__main__":
    main()
