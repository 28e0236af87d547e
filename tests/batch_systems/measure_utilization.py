"""Runs one job at a Slurm, a Grid Engine and an HTCondor site, through time limits and evictions.

It checks every result, and prints the share of the allocated time that was idle or repeated. The allocated
time is from each system's own records. Run it as root in a network namespace with loopback alone:

    cd tests && /usr/bin/python3 -m batch_systems.measure_utilization --prefix /opt/metacomm
"""

import argparse
import random
import re
import shutil
import tempfile
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

from harness import Workspace, wait_until
from launcher_support import assign_ports
from table_support import start_table

from batch_systems import GridEngine, HtCondor, Slurm

CORES_PER_JOB, JOBS_PER_SITE, STEP_SECONDS, MODULUS = 2, 2, 0.5, 1_000_003
MODEL = f"""import os, sys, time
member, step_count, trace_path = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
step, value = map(int, open("state").read().split()) if os.path.exists("state") else (0, member)
site = "slurm" if "SLURM_JOB_ID" in os.environ else "gridengine" if "SGE_CELL" in os.environ else "htcondor"
with open(trace_path, "a", buffering=1) as trace:
    while step < step_count:
        start_time = time.time()
        time.sleep({STEP_SECONDS})
        step, value = step + 1, (31 * value + step) % {MODULUS}
        with open("state.new", "w") as state:
            state.write(f"{{step}} {{value}}")
        os.rename("state.new", "state")
        trace.write(f"{{member}} {{step}} {{site}} {{time.time() - start_time}}\\n")
print(value, end="")
"""


def compute_result(member, step_count):
    value = member
    for step in range(step_count):
        value = (31 * value + step) % MODULUS
    return str(value)


def read_slurm_seconds(slurm):
    """Returns the run time of each job that the controller still knows, by id."""
    pattern = r"JobId=(\d+) .* StartTime=(\d\S+) EndTime=(\d\S+) .* NodeList=node"
    jobs = re.findall(pattern, slurm.run_command("scontrol", "--oneliner", "show", "job"))
    return {
        id: (datetime.fromisoformat(end) - datetime.fromisoformat(start)).total_seconds()
        for id, start, end in jobs
    }


def read_grid_engine_seconds(grid_engine):
    lines = (grid_engine.directory / "root/default/common/accounting").read_text().splitlines()
    records = [line.split(":") for line in lines if not line.startswith("#")]
    return [int(record[10]) - int(record[9]) for record in records]


def read_htcondor_seconds(htcondor):
    text = (htcondor.directory / "spool/history").read_text()
    return [float(value) for value in re.findall(r"^RemoteWallClockTime = (.+)", text, re.MULTILINE)]


def measure_utilization(workspace, limit_seconds, seed):
    clusters = slurm, grid_engine, htcondor = Slurm(workspace), GridEngine(workspace), HtCondor(workspace)
    settings = {"nodes": JOBS_PER_SITE, "nodes_per_allocation": 1, "time_limit": f"{limit_seconds}s"}
    sites = [cluster.describe_site(workers=CORES_PER_JOB * JOBS_PER_SITE, **settings) for cluster in clusters]
    trace_path = workspace.write_file("trace", "")
    configuration = workspace.write_configuration(
        [*assign_ports([{"name": "home", "workers": 0}]), *sites],
        max_attempts=1,
        checkpoint_interval="1s",
        ignored_paths=[trace_path],
    )
    generator, step_counts = random.Random(seed), []
    while sum(step_counts) * STEP_SECONDS < 3.3 * limit_seconds * 3 * CORES_PER_JOB * JOBS_PER_SITE:
        step_counts.append(generator.randint(8, 24))
    table = "member,steps\n" + "".join(f"{member},{count}\n" for member, count in enumerate(step_counts))
    command = [
        "/usr/bin/python3",
        "-S",
        workspace.write_file("model.py", MODEL),
        "{member}",
        "{steps}",
        trace_path,
    ]
    job = start_table(
        workspace, table, *command, configuration=configuration, options=["--checkpoint", "state"]
    )

    start_time, slurm_seconds = time.monotonic(), {}
    eviction_times = [limit_seconds * share for share in (0.4, 1.7, 2.6)]
    while job.process.poll() is None:
        time.sleep(2)
        slurm_seconds |= read_slurm_seconds(slurm)
        running_ids = htcondor.run_command(
            "condor_q", "-constraint", "JobStatus == 2", "-af", "ClusterId"
        ).split()
        if running_ids and eviction_times and time.monotonic() - start_time > eviction_times[0]:
            htcondor.requeue_job(running_ids[-1])
            del eviction_times[0]
    job.wait_for_exit()
    wait_until(lambda: not any(cluster.list_jobs() for cluster in clusters))
    time.sleep(2)
    results = [row["stdout"] for row in job.export_rows()]
    assert results == [compute_result(*member) for member in enumerate(step_counts)]
    duration = time.monotonic() - start_time
    print(f"{len(results)} exact results after {duration:.0f} s and {3 - len(eviction_times)} evictions")

    job_seconds = {
        "slurm": list((slurm_seconds | read_slurm_seconds(slurm)).values()),
        "gridengine": read_grid_engine_seconds(grid_engine),
        "htcondor": read_htcondor_seconds(htcondor),
    }
    seconds, completed_steps = Counter(), set()
    for member, step, site, duration in map(str.split, trace_path.read_text().splitlines()):
        for name in (site, "total"):
            seconds[name, "repeated" if (member, step) in completed_steps else "useful"] += float(duration)
        completed_steps.add((member, step))
    job_seconds["total"] = [value for values in job_seconds.values() for value in values]
    for name, values in job_seconds.items():
        allocated = CORES_PER_JOB * sum(values)
        useful, repeated = seconds[name, "useful"] / allocated, seconds[name, "repeated"] / allocated
        print(
            f"{name}: {sum(map(bool, values))} jobs, {allocated:.0f} core-seconds, "
            f"{1 - useful - repeated:.2%} idle, {repeated:.2%} repeated"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--prefix", type=Path, required=True)
    parser.add_argument("--limit-minutes", type=int, default=2)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    workspace = Workspace(arguments.prefix.resolve(), Path(tempfile.mkdtemp()))
    try:
        measure_utilization(workspace, 60 * arguments.limit_minutes, arguments.seed)
    finally:
        workspace.kill_live_processes()
    shutil.rmtree(workspace.directory)


if __name__ == "__main__":
    main()
