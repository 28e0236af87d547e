"""Shared data and checkpoints that pass between the hosts of a site, or through its store."""

import contextlib
import hashlib
import os
import random
import signal

import psutil
import pytest
from harness import wait_until
from launcher_support import finish_job, hold_unit, kill_at_once
from simulated_hosts import HOST_VARIABLE, ORIGIN, SimulatedHosts

HOSTS = [f"127.0.0.{number}" for number in range(2, 9)]
CHECKPOINT_SIZE = 1_000_000
# A gateway or a neighbor then has room for two checkpoints.
SMALL_SPOOL = {"spool_size": "14MB", "checkpoint_interval": "200ms", "ignored_paths": ["hold*", "trace"]}


@pytest.fixture
def probe(compile_program):
    return compile_program("programs/host_transfer_probe.c")


@pytest.fixture
def hold_path(workspace):
    return workspace.write_file("hold", "")


def list_stored_checkpoints(directory):
    """Returns the paths of the complete files. A header is written last."""
    paths = []
    for parent, _, names in os.walk(directory):
        for name in names if "/checkpoints" in parent.removeprefix(str(directory)) else []:
            with contextlib.suppress(FileNotFoundError), open(f"{parent}/{name}", "rb") as file:
                paths += [file.name] if any(file.read(128)) else []
    return paths


def list_checkpointed_units(directory):
    """A header's record begins with a checksum and the unit id."""
    units = set()
    for path in list_stored_checkpoints(directory):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            units.add(file.read(9)[8])
    return units


def wait_for_continued_units(workspace, unit_count):
    def count_continued_units():
        attempts = map(str.split, (workspace.directory / "trace").read_text().splitlines())
        return len({unit for unit, _, step in attempts if step != "-1"})

    wait_until(lambda: count_continued_units() == unit_count, description="the continuation of every unit")


def kill_workers(job, worker_count):
    workers = wait_until(lambda: (found := job.find_processes("worker"))[worker_count - 1 :] and found)
    kill_at_once([psutil.Process(worker["pid"]) for worker in workers])


def list_parent_hosts(job):
    """Returns the hosts whose agents have accepted a connection from another host."""
    hosts = []
    for agent in (job.get_status() or {}).get("agents", []):
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(agent["pid"] or os.getpid())
            connections = process.connections("tcp")
            addresses = [connection.laddr for connection in connections if connection.status == "LISTEN"]
            if any(connection.raddr and connection.laddr in addresses for connection in connections):
                hosts.append(process.environ().get(HOST_VARIABLE))
    return [host for host in hosts if host in HOSTS]


def test_neighbors_store_the_checkpoints_that_the_gateways_cannot(workspace, probe, hold_path):
    program = [probe, len(HOSTS), 3_000_000, CHECKPOINT_SIZE, workspace.directory]
    site = {"hosts": HOSTS, "workers": len(HOSTS)}
    hosts = SimulatedHosts(
        workspace, "ssh", program, site=site, log_replicas=0, reissue_timeout="30s", **SMALL_SPOOL
    )
    job = hosts.start()
    disks = workspace.directory / "hosts"
    wait_until(lambda: len(list_checkpointed_units(disks)) == len(HOSTS), description="every checkpoint")
    assert any("/neighbors/" in path for path in list_stored_checkpoints(disks))
    kill_workers(job, len(HOSTS))
    wait_for_continued_units(workspace, len(HOSTS))
    last_hold_path = hold_unit(workspace, 0)
    hold_path.unlink()
    wait_until(lambda: list_checkpointed_units(disks) <= {0}, description="the removal of saved units")
    finish_job(job, last_hold_path)


def test_workers_write_checkpoints_to_the_store_themselves(workspace, probe, hold_path):
    store = workspace.directory / "store"
    site = {"name": "local", "workers": 6, "store_directory": str(store)}
    size = 4 * CHECKPOINT_SIZE
    configuration = workspace.write_configuration([site], **SMALL_SPOOL)
    job = workspace.start_job(probe, 6, 8, size, workspace.directory, configuration=configuration)
    wait_until(lambda: len(list_checkpointed_units(store)) == 6, description="every checkpoint")
    kill_workers(job, 6)
    wait_for_continued_units(workspace, 6)
    for gateway in job.find_processes("gateway"):
        assert psutil.Process(gateway["pid"]).io_counters().write_chars < size
    finish_job(job, hold_path)
    assert list_stored_checkpoints(store) == []


def test_checkpoint_from_before_the_store_is_continued(workspace, probe, hold_path):
    site = {"name": "local", "workers": 1}
    program = [probe, 1, 8, 1000, workspace.directory]
    workspace.start_job(*program, configuration=workspace.write_configuration([site], **SMALL_SPOOL))
    wait_until(lambda: list_stored_checkpoints(workspace.directory / "output"), description="a checkpoint")
    workspace.kill_live_processes()
    hold_path.unlink()
    site["store_directory"] = str(workspace.directory / "store")
    job = workspace.run_job(*program, configuration=workspace.write_configuration([site], **SMALL_SPOOL))
    assert job.export_rows("--provenance")[0]["restart_count"] == "1"
    assert list_stored_checkpoints(workspace.directory) == []


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "freeze"])
def test_shared_files_pass_a_lost_host_of_the_tree(workspace, fault):
    generator = random.Random(0)
    # The first 8 MiB of the small files are part of the shared input.
    contents = [generator.randbytes(size) for size in [60_000] * 220 + [6_000_000]]
    for index, content in enumerate(contents):
        workspace.write_file(f"model/{index:03}", content)
    table = workspace.write_file("rows.csv", "row\n" + "1\n" * 14)
    # Each member waits for those of four other hosts.
    script = f"""touch {workspace.directory}/ready/$METACOMM_HOST
cat model/* | sha256sum
until [ $(ls {workspace.directory}/ready | wc -l) -ge 5 ]; do sleep 0.1; done"""
    (workspace.directory / "ready").mkdir()
    workspace.write_file("member.sh", f"#!/bin/sh\n{script}\n", 0o755)
    hosts = SimulatedHosts(
        workspace,
        "ssh",
        ["./member.sh", "{row}"],
        ["--table", table, "--shared-input", "model"],
        site={"name": "away", "hosts": HOSTS, "workers": len(HOSTS)},
        other_sites=[{"name": "home", "workers": 0}],
        master_site="home",
        reissue_timeout="10s",
        # At this bandwidth the files take 38 s, so the fault strikes during their transfer.
        links=[{"sites": ["home", "away"], "emulate": {"bandwidth": "4Mbit/s"}}],
        ignored_paths=["ready"],
    )
    job = hosts.start()
    parent = wait_until(lambda: list_parent_hosts(job), description="a host with a child")[0]
    if fault == signal.SIGKILL:
        hosts.kill_host(parent)
    else:
        hosts.freeze_host(parent)
    assert job.get_status()["saved_count"] == 0
    workspace.run_metacomm("testbed", "shape", job.output_directory, "away", "--bandwidth", "40Mbit/s")
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] == 14)
    digest = hashlib.sha256(b"".join(contents)).hexdigest()
    assert [row["stdout"] for row in job.export_rows()] == [f"{digest}  -\n"] * 14
