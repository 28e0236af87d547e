"""Runs the processes of one machine of the plan, stops them during its site's outage, and samples them."""

import contextlib
import ctypes
import math
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil

from ...lab.event_log import append_event
from ...lab.service import SAMPLE_INTERVAL_SECONDS, list_processes, sample_status
from ...lab.thread_samples import sample_threads
from .plan import HOST_GIBIBYTES, Machine, Plan

PR_SET_CHILD_SUBREAPER = 36
# Only `metacomm run` compares the checksum of a study, which is the last word.
WORKER_PROGRAM = ["metacomm", "study-rank", "0"]


def make_command(
    plan: Plan, machine: Machine, directory: Path, data_directory: Path, now: float
) -> list[str]:
    job = ["--job", f"{directory}/job"]
    output = ["--output", f"{data_directory}/output"]
    if machine.role == "master":
        return ["metacomm", "run", "--study", f"{directory}/study.toml", *job, *output]
    if machine.role == "gateway":
        return ["metacomm", "node", *job, "--host", machine.name, *output, "--", *WORKER_PROGRAM]
    command = [sys.executable, "-m", "benchmarks.lab.hosts", *job, "--site", machine.site]
    command += [f"--name={machine.name}", f"--hosts={machine.host_count}", f"--workers={plan.worker_count}"]
    command += [f"--directory={data_directory}", f"--events={data_directory}/events"]
    command += [f"--death={seconds - now}" for seconds in machine.death_seconds if seconds > now]
    return [*command, f"--time-limit={plan.time_limit_seconds}", "--", *WORKER_PROGRAM]


def signal_descendants(signal_number: int) -> None:
    for child in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            child.send_signal(signal_number)


def run_machine(
    plan: Plan, machine: Machine, directory: Path, scratch_directory: Path, launch_time: float
) -> int:
    data_directory = scratch_directory / machine.name
    data_directory.mkdir(parents=True)
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)  # The agents of `metacomm run` are daemons.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    environment = os.environ | {
        "METACOMM_EMULATED_CORES": str(plan.worker_count),
        "METACOMM_EMULATED_MEMORY": str(HOST_GIBIBYTES << 30),
        "CUDA_VISIBLE_DEVICES": ",".join(map(str, range(machine.gpu_count))),
    }
    outage_start, outage_end = plan.outages.get(machine.site, (math.inf, math.inf))
    if machine.role != "hosts":
        sampler_arguments = (list_processes, data_directory / "events", 0.23, 5)
        threading.Thread(target=sample_threads, args=sampler_arguments, daemon=True).start()
    try:
        for start, end in ((0.0, outage_start), (outage_end, math.inf)):
            time.sleep(max(0, launch_time + start - time.time()))
            append_event(data_directory / "events", "boot", launch_time=launch_time)
            command = make_command(plan, machine, directory, data_directory, time.time() - launch_time)
            process = subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL)
            while (seconds := launch_time + end - time.time()) > 0 and process.poll() is None:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(min(seconds, SAMPLE_INTERVAL_SECONDS))
                sample_status(data_directory / "output", data_directory / "events")
            if process.returncode is not None:
                append_event(data_directory / "events", "end", status=process.returncode)
                return process.returncode
            # As after a power loss, no connection is closed until the machine returns.
            signal_descendants(signal.SIGSTOP)
            time.sleep(max(0, launch_time + outage_end - time.time()))
            signal_descendants(signal.SIGKILL)
            process.wait()
            psutil.wait_procs(psutil.Process().children(recursive=True), 10)  # They hold the job's ports.
    finally:
        signal_descendants(signal.SIGKILL)
    return 1
