"""Shared by the tests of the launchers. They run programs/scheduling_probe.c."""

import contextlib
import random
import signal
import socket

import psutil
from harness import wait_until

PORT_COUNT_PER_SITE = 50
# Below the range of automatically assigned ports.
FIRST_PORTS = range(10_000, 32_000, PORT_COUNT_PER_SITE)
# conftest.py closes it after each test.
port_reservations = contextlib.ExitStack()


def reserve_ports():
    """Returns the first of PORT_COUNT_PER_SITE free ports, which no concurrent test gets until this one ends.

    The lock is the name of an abstract socket, which is as global as the ports and ends with its process.
    """
    while True:
        first_port = random.choice(FIRST_PORTS)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0metacomm-test-ports-{first_port}")
            for port in range(first_port, first_port + PORT_COUNT_PER_SITE):
                with socket.socket() as probe_socket:
                    probe_socket.bind(("", port))
            port_reservations.push(stack.pop_all())
            return first_port


def assign_ports(sites):
    """Returns the sites, each with a first_port of its own."""
    return [site | {"first_port": reserve_ports()} for site in sites]


def find_processes_named(workspace, *prefixes):
    processes = []
    for process in workspace.find_live_processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.name().startswith(prefixes):
                processes.append(process)
    return processes


def hold_unit(workspace, unit_id=0):
    """Keeps the ensemble from ending until the returned file is removed."""
    return workspace.write_file(f"hold-{unit_id}", "")


def wait_for_workers(job, worker_count):
    """Waits until the master knows of worker_count workers."""
    return job.wait_for_status(
        lambda status: (
            status["state"] in ("running", "paused")
            and sum(site["worker_count"] for site in status["sites"]) == worker_count
        )
    )


def wait_for_restart(job, entry):
    """Waits for a later incarnation of the process with this status entry, and returns its entry."""
    identity = {key: entry[key] for key in ("site", "rank", "index") if key in entry}

    def find_successor():
        entries = job.find_processes(entry["role"], **identity)
        return entries[0] if entries and entries[0]["incarnation"] > entry["incarnation"] else None

    return wait_until(find_successor, description=f"the restart of {entry}")


def finish_job(job, hold_path):
    hold_path.unlink()
    job.wait_for_exit()
    job.verify_results()


def count_ancestors(process):
    try:
        return len(process.parents())
    except psutil.NoSuchProcess:
        return 0


def kill_at_once(processes):
    """No process gets to react to the death of another, as when their host fails.

    Children die first: the kernel sends SIGCONT to a stopped process group whose leader's parent has died.
    """
    processes = sorted(processes, key=count_ancestors, reverse=True)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)


def fail_submit_host(job):
    launcher = psutil.Process(job.process.pid)
    kill_at_once([launcher, *launcher.children(recursive=True)])
