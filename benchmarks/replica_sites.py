"""Measures replica_sites on emulated sites: its cost without faults, and the outage of each site in turn.

Usage: python3 -m benchmarks.replica_sites [--scenario NAME]..., with `metacomm` on PATH.
"""

import argparse
import json
import subprocess
import tempfile
import time
from dataclasses import dataclass
from itertools import combinations, pairwise
from pathlib import Path

SITES = {"x86": "x86_64", "legacy": "ppc32", "arm": "aarch64"}
WORKERS_PER_SITE = 16
TAKEOVER_SECONDS = 20
OUTAGE_SECONDS = 45
POLL_SECONDS = 0.5


@dataclass(frozen=True)
class Scenario:
    unit_seconds: float
    result_size: int
    run_seconds: int  # With every worker busy.
    has_outages: bool = False


SCENARIOS = {
    # 1.9 Mb/s of results, as 40 GB in two days.
    "lab": Scenario(unit_seconds=4, result_size=20_000, run_seconds=60),
    # Each site makes 26 Mb/s of incompressible results, for links of 20 Mb/s.
    "full-links": Scenario(unit_seconds=0.5, result_size=100_000, run_seconds=30),
    "outages": Scenario(unit_seconds=4, result_size=20_000, run_seconds=180, has_outages=True),
}


def format_configuration(has_replica_sites: bool) -> str:
    lines = []
    if has_replica_sites:
        lines += [
            f"replica_sites = {json.dumps(list(SITES)[1:])}",
            f'site_takeover_timeout = "{TAKEOVER_SECONDS}s"',
        ]
    for name, abi in SITES.items():
        lines += ["[[site]]", f'name = "{name}"', f'abi = "{abi}"']
        lines += [f"emulate_hosts = {{ count = 1, cores = {WORKERS_PER_SITE} }}"]
    for pair in combinations(SITES, 2):
        lines += [
            "[[link]]",
            f"sites = {json.dumps(pair)}",
            'emulate = { bandwidth = "20Mbit/s", delay = "80ms" }',
        ]
    return "\n".join(lines) + "\n"


def format_faults() -> str:
    return "".join(
        f'[[fault]]\nat = "{15 + index * (OUTAGE_SECONDS + 20)}s"\naction = "kill"\nrole = "site"\n'
        f'site = "{site}"\nduration = "{OUTAGE_SECONDS}s"\nerase = true\n'
        for index, site in enumerate(SITES)
    )


def read_saved_count(output_directory: Path) -> int:
    status = subprocess.run(
        ["metacomm", "status", "--json", output_directory], capture_output=True, check=False
    )
    return int(json.loads(status.stdout)["saved_count"]) if status.returncode == 0 else 0


def measure_run(program: Path, scenario: Scenario, has_replica_sites: bool, directory: Path) -> str:
    worker_count = WORKERS_PER_SITE * len(SITES)
    unit_count = round(worker_count * scenario.run_seconds / scenario.unit_seconds)
    specification = (
        f"units={unit_count},size={scenario.result_size},seconds={scenario.unit_seconds},sigma=0.05"
    )
    (directory / "sites.toml").write_text(format_configuration(has_replica_sites))
    (directory / "faults.toml").write_text(format_faults())
    output_directory = directory / "output"
    command: list[str | Path] = ["metacomm", "run", "--quiet", "--config", "sites.toml", "--output", "output"]
    command += ["--faults", "faults.toml"] if scenario.has_outages else []
    start_time = time.monotonic()
    progress_times, saved_count = [], 0
    with (
        (directory / "run.log").open("w") as log,
        subprocess.Popen(
            [*command, "--", program, specification], cwd=directory, stdout=log, stderr=log
        ) as job,
    ):
        while job.poll() is None:
            time.sleep(POLL_SECONDS)
            if (count := read_saved_count(output_directory)) > saved_count:
                saved_count = count
                progress_times.append(time.monotonic() - start_time)
    seconds = time.monotonic() - start_time
    if job.returncode != 0:
        raise RuntimeError((directory / "run.log").read_text())
    subprocess.run([program, specification, output_directory], check=True, capture_output=True)
    limit = scenario.run_seconds + (OUTAGE_SECONDS if scenario.has_outages else 0)
    gaps = [
        f"{end - begin:.1f} s at {begin:.0f} s" for begin, end in pairwise(progress_times) if end - begin > 8
    ]
    pauses = ", ".join(gaps) or "none"
    return f"{seconds:.1f} s, {limit / seconds:.1%} of the workers' limit; pauses in saving: {pauses}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", action="append", choices=SCENARIOS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--program", type=Path, default=Path("build/bin/ensemble_workload"))
    arguments = parser.parse_args()
    for name in arguments.scenario or SCENARIOS:
        scenario = SCENARIOS[name]
        for has_replica_sites in ([True] if scenario.has_outages else [False, True]) * arguments.repeats:
            with tempfile.TemporaryDirectory() as directory:
                result = measure_run(
                    arguments.program.resolve(), scenario, has_replica_sites, Path(directory)
                )
            print(f"{name}, {'with' if has_replica_sites else 'without'} replica_sites: {result}", flush=True)


if __name__ == "__main__":
    main()
