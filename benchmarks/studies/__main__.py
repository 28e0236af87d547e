"""Runs studies on the testbed, checks every result and map, and compares the time with a list schedule."""

import argparse
import concurrent.futures
import csv
import functools
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import netCDF4
import numpy

from .generators import GENERATORS, Study
from .list_schedule import compute_makespan
from .random_study import generate_random_study
from .simulation import simulate_job
from .sites import SITES
from .trace_figures import compute_trace_figures

STUDY_GENERATORS = GENERATORS | {"random": generate_random_study}
GOAL_SHARE, POLL_SECONDS = 0.9, 0.5


def write_files(study: Study) -> None:
    (study.directory / "study.toml").write_text(study.text)
    (study.directory / "sites.toml").write_text(
        study.testbed.format_configuration(f"{study.directory}/trace")
    )
    (study.directory / "faults.toml").write_text(
        "".join(fault.format_table() for fault in study.testbed.faults)
    )


def run_job(study: Study, metacomm: Path, timeout_seconds: float) -> dict[str, Any]:
    """Keeps samples of the status in status.jsonl. The links' counters are those of the last sample."""
    command = [str(metacomm), "run", "--study", "study.toml", "--config", "sites.toml", "--output", "output"]
    command += ["--faults", "faults.toml"] if study.testbed.faults else []
    status_path = study.directory / "output/master_status.json"
    links: list[dict[str, Any]] = []
    start_time = time.time()
    with (
        (study.directory / "run.log").open("w") as log,
        (study.directory / "status.jsonl").open("w") as samples,
        subprocess.Popen(command, cwd=study.directory, stdout=log, stderr=log) as job,
    ):
        while True:
            try:
                job.wait(POLL_SECONDS)
                break
            except subprocess.TimeoutExpired:
                if time.time() - start_time > timeout_seconds:
                    job.terminate()
                    raise RuntimeError(f"the run has not ended after {timeout_seconds:.0f} s") from None
            query = subprocess.run([metacomm, "testbed", "status", status_path.parent], capture_output=True)
            links = json.loads(query.stdout)["links"] if query.returncode == 0 else links
            if status_path.exists():
                sample = json.loads(status_path.read_text()) | {"elapsed_seconds": time.time() - start_time}
                print(json.dumps(sample), file=samples, flush=True)
    run_seconds = time.time() - start_time
    if job.returncode != 0:
        raise RuntimeError(
            f"the run ended with status {job.returncode}: {Path(log.name).read_text()[-1000:]}"
        )
    figures = {"run_seconds": round(run_seconds, 1), "link_bytes": sum(link["wire_bytes"] for link in links)}
    trace_path = study.directory / "trace"
    return figures | compute_trace_figures(trace_path, study.members, study.testbed, start_time, run_seconds)


def verify_results(study: Study, metacomm: Path) -> None:
    for stage, row_count in study.row_counts.items():
        command = [
            str(metacomm),
            "export",
            "output",
            "--stage",
            stage,
            "--format",
            "csv",
            "--fields",
            "value",
        ]
        rows = csv.DictReader(subprocess.check_output(command, cwd=study.directory, text=True).splitlines())
        actual = [(row["status"], float(row["value"]) if row["value"] else None) for row in rows]
        values = {member.row: member.value for member in study.members if member.stage == stage}
        expected = [("saved" if row in values else "skipped", values.get(row)) for row in range(row_count)]
        if actual != expected:
            raise RuntimeError(f"the results of stage {stage} differ from the expected ones")
    for name, compute_variables in study.summaries.items():
        with netCDF4.Dataset(study.directory / f"output/summaries/{name}.nc") as dataset:
            dataset.set_auto_mask(False)
            for variable, expected_map in compute_variables().items():
                if not numpy.array_equal(dataset[f"depth_{variable}"][...], expected_map):
                    raise RuntimeError(f"depth_{variable} of the summary {name} differs from NumPy's")


def measure_study(name: str, seed: int, directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    directory.mkdir(parents=True)
    metacomm, program = options.prefix.resolve() / "bin/metacomm", directory / "study_member"
    subprocess.run(["cc", "-O2", Path(__file__).with_name("study_member.c"), "-o", program], check=True)
    study = Study(directory, program, seed, options.scale)
    study.hides_durations = "predictors" in options.without
    STUDY_GENERATORS[name](study)
    if "faults" in options.without:
        study.testbed.faults = []
    if "allocations" in options.without:
        study.testbed.has_allocations = False
    if "store-limits" not in options.without:
        store_size = round(study.output_bytes * (options.store_share or study.store_share) / len(SITES))
        study.testbed.store_size = max(store_size, study.minimum_store_size)
    write_files(study)
    schedule_seconds = compute_makespan(study.members, study.testbed)
    limit_seconds = schedule_seconds
    if transfer_seconds := study.compute_transfer_seconds():
        limit_seconds = max(limit_seconds, compute_makespan(study.members, study.testbed, transfer_seconds))
    load = os.getloadavg()[0]
    if options.simulator:
        figures = simulate_job(study, options.simulator.resolve())
    else:
        figures = run_job(study, metacomm, 240 + 3 * schedule_seconds)
        verify_results(study, metacomm)
    return {
        "share_of_schedule": round(schedule_seconds / figures["run_seconds"], 3),
        "share_with_last_partial": round(limit_seconds / figures["run_seconds"], 3),
        "goal": GOAL_SHARE,
        "schedule_seconds": round(schedule_seconds, 1),
        "seconds_with_last_partial": round(limit_seconds, 1),
        "shape": study.shape,
        "store_size": study.testbed.store_size,
        "member_count": len(study.members),
        "output_bytes": study.output_bytes,
        "load_average": round(load),
    } | figures


def measure_seed(name: str, options: argparse.Namespace, seed: int) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(options.directory or temporary_directory).resolve() / f"{name}-{seed}"
        try:
            figures = measure_study(name, seed, directory, options)
        except RuntimeError as error:
            figures = {"error": str(error)}
    return {"study": name, "seed": seed} | figures


def print_distribution(name: str, runs: list[dict[str, Any]]) -> None:
    """A failed run counts as a share of 0."""
    for key in "share_of_schedule", "share_with_last_partial":
        worst, decile, median = numpy.quantile([run.get(key, 0) for run in runs], [0, 0.1, 0.5])
        print(
            f"{name} {key}: median {median:.3f}, lowest decile {decile:.3f}, worst {worst:.3f}",
            file=sys.stderr,
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("studies", nargs="+", choices=list(STUDY_GENERATORS))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument(
        "--scale", type=float, default=1, help="multiplies the rows and the times of the faults"
    )
    parser.add_argument(
        "--store-share", type=float, help="of the output, in all stores together; by default the study's own"
    )
    parser.add_argument(
        "--without", nargs="+", default=[], choices=["faults", "allocations", "store-limits", "predictors"]
    )
    parser.add_argument(
        "--simulator", type=Path, help="build/bin/simulate_study, to run on a simulated clock"
    )
    parser.add_argument("--prefix", type=Path, default=Path(__file__).parents[2] / "build/stage")
    parser.add_argument("--directory", type=Path, help="keeps each run's files below this directory")
    parser.add_argument("--job-count", type=int, default=1, help="runs that many seeds at once")
    options = parser.parse_args()
    exit_status = 0
    for name in options.studies:
        runs = []
        with concurrent.futures.ProcessPoolExecutor(options.job_count) as executor:
            for figures in executor.map(functools.partial(measure_seed, name, options), options.seeds):
                print(json.dumps(figures), flush=True)
                runs.append(figures)
        print_distribution(name, runs)
        exit_status |= any("error" in run for run in runs)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
