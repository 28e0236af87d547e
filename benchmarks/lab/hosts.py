"""Runs hosts of 32 workers on this machine, as a batch system would: in allocations that expire.

It ends on SIGTERM, since an agent's exit does not tell the end of its allocation from that of the job.
"""

import argparse
import contextlib
import functools
import os
import random
import signal
import subprocess
import threading
import time
from collections import defaultdict
from pathlib import Path

import psutil

from ..checkpoints.runs import signal_tree
from .event_log import append_event
from .thread_samples import profile_kernel, sample_threads

# A dead host is silent for longer than the default reissue_timeout.
REBOOT_SECONDS = 40
# From SIGTERM to SIGKILL: the 30 s of Slurm's KillWait, with 15 s for a member of half an hour.
KILL_DELAY_SECONDS = 0.25
PID_INTERVAL_SECONDS = 10
MAX_THREAD_COUNT = 4  # Of a worker.


def freeze_host(process: subprocess.Popen[bytes]) -> list[int]:
    """Stops the host without closing a connection, as a power loss does. Returns its process ids."""
    # While its tracer is stopped, each SIGSTOP stops only one thread of a worker.
    for _ in range(MAX_THREAD_COUNT):
        signal_tree(process, signal.SIGSTOP)
        time.sleep(0.01)
    with contextlib.suppress(psutil.NoSuchProcess):
        return [child.pid for child in psutil.Process(process.pid).children(recursive=True)]
    return []


def list_host_processes(host: str) -> list[psutil.Process]:
    for agent in psutil.Process().children():
        with contextlib.suppress(psutil.Error):
            if host in agent.cmdline():
                return [agent, *agent.children(recursive=True)]
    return []


def record_worker_pids(events_path: Path) -> None:
    """Never returns. Appends the new processes of each host, since a trace names only the process."""
    known_pids: set[int] = set()
    while True:
        time.sleep(PID_INTERVAL_SECONDS)
        children = defaultdict(list)
        for process in psutil.process_iter(["ppid"]):
            children[process.info["ppid"]].append(process.pid)
        host_pids = {}
        for agent_pid in children[os.getpid()]:
            with contextlib.suppress(psutil.Error, ValueError):
                command = psutil.Process(agent_pid).cmdline()
                pids = list(children[agent_pid])
                for pid in pids:
                    pids += children[pid]
                host_pids[command[command.index("--host") + 1]] = set(pids)
        new_pids = {host: sorted(pids - known_pids) for host, pids in host_pids.items() if pids - known_pids}
        append_event(events_path, "pids", hosts=new_pids)
        known_pids = set().union(*host_pids.values())


def get_first_time_limit(host: str, time_limit: float) -> float:
    """The allocations have begun at different times before the job."""
    return time_limit * random.Random(host).uniform(0.3, 1)


def run_host(
    arguments: argparse.Namespace, index: int, death_times: list[float], is_stopped: threading.Event
) -> None:
    """Renews the host's allocation as soon as it ends, until an agent exits with an error."""
    host = f"{arguments.name}-{index}"
    command = [arguments.metacomm, "worker", "--job", arguments.job, "--site", arguments.site]
    command += ["--host", host, "--count", str(arguments.workers), "--directory", arguments.directory / host]
    limit_seconds = get_first_time_limit(host, arguments.time_limit)
    while not is_stopped.is_set():
        process = subprocess.Popen([*command, f"--time-limit={limit_seconds:.3f}s", "--", *arguments.program])
        start_time = time.time()
        append_event(arguments.events, "allocation", host=host, site=arguments.site, limit=limit_seconds)
        end_time = min([start_time + limit_seconds, *death_times])
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(max(end_time - time.time(), 0))
        if process.poll() is not None:
            append_event(arguments.events, "exit", host=host, status=process.returncode)
            if process.returncode != 0:
                return
        elif end_time in death_times:
            death_times.remove(end_time)
            death_time = time.time()
            append_event(arguments.events, "death", host=host, time=death_time, pids=freeze_host(process))
            time.sleep(REBOOT_SECONDS)
            signal_tree(process, signal.SIGKILL)
        else:
            append_event(arguments.events, "expiry", host=host)
            signal_tree(process, signal.SIGTERM)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(KILL_DELAY_SECONDS)
            signal_tree(process, signal.SIGKILL)
        process.wait()
        limit_seconds = arguments.time_limit


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.lab.hosts", description=__doc__)
    add = parser.add_argument
    add("--metacomm", default="metacomm")
    add("--job", type=Path, required=True)
    add("--site", required=True)
    add("--name", required=True, help="of this machine; its hosts are NAME-0, NAME-1, ...")
    add("--directory", type=Path, required=True, help="for the hosts' data")
    add("--events", type=Path, required=True, metavar="FILE")
    add("--hosts", type=int, default=10)
    add("--workers", type=int, default=32, help="per host")
    add("--time-limit", type=float, required=True, metavar="SECONDS", help="of an allocation")
    add("--death", type=float, action="append", default=[], metavar="SECONDS", help="one host dies then")
    add("program", nargs="+")
    arguments = parser.parse_args()
    append_event(arguments.events, "launch", site=arguments.site, workers=arguments.hosts * arguments.workers)
    death_times = [time.time() + seconds for seconds in arguments.death]
    is_stopped = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: is_stopped.set())
    for index in range(arguments.hosts):
        host_arguments = (arguments, index, death_times[index :: arguments.hosts], is_stopped)
        threading.Thread(target=run_host, args=host_arguments, daemon=True).start()
    # Samples of all hosts would take more processor time than the hosts do.
    list_processes = functools.partial(list_host_processes, f"{arguments.name}-{arguments.hosts - 1}")
    sampler_arguments = (list_processes, arguments.events, 0.47, 20)
    threading.Thread(target=sample_threads, args=sampler_arguments, daemon=True).start()
    threading.Thread(target=profile_kernel, args=(arguments.events,), daemon=True).start()
    threading.Thread(target=record_worker_pids, args=(arguments.events,), daemon=True).start()
    is_stopped.wait()
    for child in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            child.kill()


if __name__ == "__main__":
    main()
