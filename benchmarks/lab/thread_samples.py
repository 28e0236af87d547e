"""Measures what the threads of some processes do: processor time, blocked states, and kernel stacks."""

import contextlib
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

import psutil

from .event_log import append_event

PROFILE_SECONDS = 3
PROFILE_INTERVAL_SECONDS = 30
# The first kernel function of a stack that begins with one of these prefixes decides its category.
KERNEL_PREFIXES = {
    "network": ("tcp_", "sock_", "inet_", "unix_", "net_rx", "__sys_send", "__sys_recv"),
    "disk": ("ext4_", "btrfs_", "xfs_", "shmem_", "filemap_", "vfs_fsync", "vfs_unlink", "vfs_fallocate"),
}


def get_role(process: psutil.Process) -> str:
    """Returns "master", "worker", "tracer", or the subcommand of `metacomm`."""
    if process.name() == "metacomm-tracer":
        return "tracer"
    if (rank := process.environ().get("METACOMM_RANK")) is not None:
        return "master" if rank == "0" else "worker"
    return "agent" if process.cmdline()[1] in ("node", "worker") else process.cmdline()[1]


def read_thread_state(task: Path) -> str:
    """Returns "R" for a runnable thread, and otherwise its state and the kernel function that blocks it."""
    state = (task / "stat").read_text().rpartition(")")[2].split()[0]
    return state if state == "R" else f"{state} {(task / 'wchan').read_text()}"


def append_process_event(events_path: Path, process: psutil.Process, states: dict[int, Counter[str]]) -> None:
    directory = Path(f"/proc/{process.pid}")
    threads = []
    for thread in process.threads():
        run_time, queue_time, _ = (directory / f"task/{thread.id}/schedstat").read_text().split()
        threads.append(
            {"id": thread.id, "run_seconds": int(run_time) / 1e9, "queue_seconds": int(queue_time) / 1e9}
            | {"user_seconds": thread.user_time, "states": states[thread.id]}
        )
    kilobytes = int((directory / "status").read_text().split("VmHWM:")[1].split()[0])
    values = {"peak_megabytes": kilobytes * 1024 / 1e6, "start_time": process.create_time()}
    append_event(events_path, "process", role=get_role(process), pid=process.pid, threads=threads, **values)


def sample_threads(
    list_processes: Callable[[], list[psutil.Process]],
    events_path: Path,
    sample_seconds: float,
    event_seconds: float,
) -> None:
    """Never returns. Each event counts the states that were sampled since the previous one."""
    while True:
        processes = list_processes()
        tasks = [task for process in processes for task in Path(f"/proc/{process.pid}").glob("task/*")]
        states: dict[int, Counter[str]] = defaultdict(Counter)
        end_time = time.monotonic() + event_seconds
        while time.monotonic() < end_time:
            time.sleep(sample_seconds)
            for task in tasks:
                with contextlib.suppress(OSError, IndexError):
                    states[int(task.name)][read_thread_state(task)] += 1
        for process in processes:
            with contextlib.suppress(psutil.Error, OSError, IndexError):
                append_process_event(events_path, process, states)
        append_event(events_path, "machine", processor_seconds=psutil.cpu_times()._asdict())


def classify_stack(functions: list[str]) -> str:
    for function in functions:
        for category, prefixes in KERNEL_PREFIXES.items():
            if function.startswith(prefixes):
                return category
    return "other"


def profile_kernel(events_path: Path) -> None:
    """Never returns. Counts the stacks of each thread's time in the kernel by category, with `perf`."""
    record = (
        f"perf record --quiet -a -g --kernel-callchains -e cpu-clock:k -F 199 -o - sleep {PROFILE_SECONDS}"
    )
    while True:
        time.sleep(PROFILE_INTERVAL_SECONDS - PROFILE_SECONDS)
        text = subprocess.check_output(f"{record} | perf script -i - -F tid,ip,sym", shell=True, text=True)
        counts: dict[str, Counter[str]] = defaultdict(Counter)
        for stack in filter(str.strip, text.split("\n\n")):
            thread_id, *frames = stack.strip().split("\n")
            counts[thread_id.strip()][classify_stack([frame.split()[-1] for frame in frames])] += 1
        append_event(events_path, "kernel_profile", counts=counts)
