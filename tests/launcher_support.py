"""Shared by the tests of the launchers. They run programs/scheduling_probe.c."""

import contextlib
import random
import socket

import psutil
from harness import wait_until

PORT_COUNT_PER_SITE = 50


def find_free_ports(count):
    """Returns the first of count consecutive free ports, below the range of automatically assigned ports."""
    while True:
        first_port = random.randrange(10_000, 32_000 - count)
        with contextlib.suppress(OSError):
            for port in range(first_port, first_port + count):
                with socket.socket() as probe_socket:
                    probe_socket.bind(("127.0.0.1", port))
            return first_port


def assign_ports(sites):
    """Returns the sites, each with a first_port of its own."""
    first_port = find_free_ports(len(sites) * PORT_COUNT_PER_SITE)
    return [
        site | {"first_port": first_port + index * PORT_COUNT_PER_SITE} for index, site in enumerate(sites)
    ]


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
