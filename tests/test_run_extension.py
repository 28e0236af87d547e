"""Adding sites and workers to a running ensemble, by repeating `metacomm run`."""

import json
import tomllib

import pytest
from cluster_services import SlurmCluster, SshServer
from harness import wait_until
from launcher_support import assign_ports, hold_unit, wait_for_workers
from simulated_hosts import HOSTS, ORIGIN, SimulatedHosts

# Slow units outlast the steps of a test, so no worker becomes idle and starts a copy of unit 0.
UNIT_COUNT = 5000


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), UNIT_COUNT, 0, 4]


def read_starts(workspace):
    """Returns a (unit id, site) pair for each execution."""
    lines = (workspace.directory / "starts").read_text().splitlines()
    return [(int(line.split()[0]), line.split()[2]) for line in lines]


def start_with_running_unit(workspace, program, worker_count, **options):
    """Unit 0 runs, and the others are slow, until the returned function is called."""
    paths = [hold_unit(workspace), workspace.write_file("slow", "")]
    job = workspace.start_job(*program, **options)
    wait_for_workers(job, worker_count)
    job.wait_for_saved_count(1)
    wait_until(lambda: any(unit_id == 0 for unit_id, _ in read_starts(workspace)))
    return job, paths


def finish_jobs(workspace, jobs, paths):
    """Checks that the first execution of unit 0, which spans the extension, gave its result."""
    paths[0].unlink()
    wait_until(
        lambda: any(row["unit_id"] == "0" and row["status"] == "saved" for row in jobs[0].export_rows())
    )
    assert [unit_id for unit_id, _ in read_starts(workspace)].count(0) == 1
    paths[1].unlink()
    for job in jobs:
        job.wait_for_exit()
    jobs[0].verify_results()
    wait_until(
        lambda: not [process for process in workspace.find_live_processes() if "metacomm" in process.name()]
    )


def test_added_workers_restart_nothing(workspace, program):
    job, paths = start_with_running_unit(workspace, program, 2, options=["--workers", 2])
    wait_until(lambda: len(job.find_processes("worker")) == 2)
    processes = job.get_status()["processes"]
    jobs = [job]
    for worker_count in (3, 5):
        jobs.append(workspace.start_job(*program, options=["--workers", worker_count]))
        wait_for_workers(job, worker_count)
    status = job.wait_for_status(lambda status: len(status["processes"]) == len(processes) + 3)
    assert all(entry in status["processes"] for entry in processes)
    assert "added 2 workers at site local" in jobs[-1].read_output()
    jobs.append(workspace.start_job(*program, options=["--workers", 4]))
    job.wait_for_status(lambda status: len(status["processes"]) == len(processes) + 2)
    assert all(entry in job.get_status()["processes"] for entry in processes)
    wait_until(lambda: "removed 1 worker at site local" in jobs[-1].read_output())
    finish_jobs(workspace, jobs, paths)


def test_sites_and_hosts_join_and_no_running_unit_is_lost(workspace, program):
    server = SshServer(workspace)
    home, away, later = assign_ports(
        [
            server.describe_site("home", hosts=["127.0.0.[2-3]"], workers=2),
            server.describe_site("away", hosts=["127.0.0.5"], workers=1),
            {"name": "later", "workers": 2, "abi": "ppc32"},
        ]
    )
    links = [{"sites": ["home", "away"]}]
    configuration = workspace.write_configuration([home, away], links)
    job, paths = start_with_running_unit(workspace, program, 3, configuration=configuration)
    workers = job.find_processes("worker")
    job.process.kill()

    links += [{"sites": ["home", "later"], "emulate": {"delay": "5ms"}}]
    workspace.write_configuration([home | {"hosts": ["127.0.0.[2-4]"], "workers": 3}, away, later], links)
    job = workspace.start_job(*program, configuration=configuration)
    status = wait_for_workers(job, 6)
    assert [site["worker_count"] for site in status["sites"]] == [3, 1, 2]
    wait_until(lambda: any(site == "later" for _, site in read_starts(workspace)))
    job.wait_for_status(lambda status: all(entry in status["processes"] for entry in workers))
    assert len(job.find_processes("worker", host="127.0.0.4")) == 1
    finish_jobs(workspace, [job], paths)
    workspace.run_job(*program, configuration=configuration).verify_results()


def test_mistakes_in_an_extension_leave_the_job_running(workspace, program):
    server = SshServer(workspace)
    home, away = assign_ports(
        [{"name": "home", "workers": 2}, server.describe_site("away", hosts=["127.0.0.2"])]
    )
    configuration = workspace.write_configuration([home])
    job, paths = start_with_running_unit(workspace, program, 2, configuration=configuration)
    for sites, message in [
        ([home, away | {"metacomm_path": "/missing"}], "metacomm does not start at site away"),
        ([home | {"gateways": 1}, away], "site home has another gateways"),
    ]:
        workspace.write_configuration(sites)
        assert (
            message
            in workspace.run_job(*program, configuration=configuration, expected_status=2).read_output()
        )
    workspace.write_configuration([home, away | {"program": ["/missing"]}])
    second_job = workspace.start_job(*program, configuration=configuration)
    wait_until(lambda: "cannot execute /missing" in second_job.read_output())
    job.wait_for_saved_count(job.get_status()["saved_count"] + 20)
    finish_jobs(workspace, [job, second_job], paths)


def test_site_joins_after_a_takeover(workspace, program):
    paths = [hold_unit(workspace), workspace.write_file("slow", "")]
    hosts = SimulatedHosts(workspace, "ssh", program)
    job = hosts.start()
    hosts.wait_for_takeover_availability(ORIGIN)
    hosts.freeze_host(ORIGIN)
    master_host = hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    hosts.thaw_host(ORIGIN)
    hosts.wait_for_following_origin(ORIGIN)

    settings = tomllib.loads(hosts.configuration.read_text())
    [site] = settings.pop("site")
    [later] = assign_ports([site | {"name": "later", "hosts": ["127.0.0.9"], "workers": 1, "gateways": 1}])
    workspace.write_configuration([site, later], **settings)
    refused_job = hosts.start_command(ORIGIN)
    refused_job.wait_for_exit(2)
    assert f"its master is on host {master_host}" in refused_job.read_output()
    [agent_directory] = hosts.get_disk(master_host).glob(".metacomm/x86-*")
    second_job = hosts.start_command(master_host, agent_directory)
    wait_until(lambda: any(name == "later" for _, name in read_starts(workspace)))
    wait_until(lambda: len(json.loads((job.output_directory / "job/job.json").read_text())["sites"]) == 2)
    finish_jobs(workspace, [job, second_job], paths)


def test_slurm_site_gets_another_allocation(workspace, program):
    cluster = SlurmCluster(workspace)
    batch = {"name": "batch", "launcher": "slurm", "workers": 2, "address": "127.0.0.1"}
    home, batch = assign_ports([{"name": "home", "workers": 0}, batch])
    configuration = workspace.write_configuration([home, batch])
    job, paths = start_with_running_unit(workspace, program, 2, configuration=configuration)
    [first_id] = cluster.list_jobs()
    workspace.write_configuration([home, batch | {"workers": 6, "slurm": {"nodes": 3}}])
    second_job = workspace.start_job(*program, configuration=configuration)
    wait_for_workers(job, 6)
    assert len(cluster.list_jobs()) == 2
    assert first_id in cluster.list_jobs()
    finish_jobs(workspace, [job, second_job], paths)
    wait_until(lambda: not cluster.list_jobs())


def test_slurm_site_is_shrunk_to_a_smaller_allocation(workspace, program):
    cluster = SlurmCluster(workspace)
    batch = {
        "name": "batch",
        "launcher": "slurm",
        "workers": 4,
        "slurm": {"nodes": 2},
        "address": "127.0.0.1",
    }
    home, batch = assign_ports([{"name": "home", "workers": 0}, batch])
    configuration = workspace.write_configuration([home, batch])
    job, paths = start_with_running_unit(workspace, program, 4, configuration=configuration)
    [first_id] = cluster.list_jobs()
    workspace.write_configuration([home, batch | {"workers": 2, "slurm": {"nodes": 1}}])
    second_job = workspace.start_job(*program, configuration=configuration)
    # The worker of unit 0 keeps the first allocation until that unit ends.
    wait_until(lambda: len(cluster.list_jobs()) == 2)
    job.wait_for_saved_count(wait_for_workers(job, 2)["saved_count"] + 20)
    assert first_id in cluster.list_jobs()
    paths[0].unlink()
    wait_until(lambda: first_id not in cluster.list_jobs())
    assert len(cluster.list_jobs()) == 1
    paths[0].touch()
    finish_jobs(workspace, [job, second_job], paths)
    wait_until(lambda: not cluster.list_jobs())


def test_table_run_gets_a_site_with_its_own_program(workspace):
    script = '#!/bin/sh\ncd "{0}"\necho $1 >> started\necho $1 >> started-{1}\n'
    script += "while [ -e hold-0 -a ! -e release-$1 ]; do sleep 0.05; done\nprintf {1}$1\n"
    for name in ("first", "second"):
        workspace.write_file(name, script.format(workspace.directory, name), 0o755)
    workspace.write_file("table.csv", "x\n" + "".join(f"{number}\n" for number in range(40)))
    hold_unit(workspace)
    started_path = workspace.write_file("started", "")
    sites = [{"name": "home", "workers": 1}, {"name": "later", "workers": 1, "program": ["./second"]}]
    jobs = []
    for count in (1, 2):
        # Otherwise the lines that a check appends to these files would be discarded.
        configuration = workspace.write_configuration(sites[:count], ignored_paths=["started-*"])
        jobs.append(
            workspace.start_job(
                "./first", "{x}", configuration=configuration, options=["--table", "table.csv"]
            )
        )
        wait_until(lambda count=count: len(started_path.read_text().split()) == count)
        wait_for_workers(jobs[0], count)
    first_id, second_id = started_path.read_text().split()
    # While the other members are held, no worker is idle and may copy these two.
    for unit_id in (first_id, second_id):
        workspace.write_file(f"release-{unit_id}", "")
    jobs[0].wait_for_saved_count(2)
    # Removing hold-0, which saved members have tested, would cause a check.
    for unit_id in range(40):
        workspace.write_file(f"release-{unit_id}", "")
    for job in jobs:
        job.wait_for_exit()
    outputs = {row["stdout"] for row in jobs[0].export_rows()}
    assert {f"first{first_id}", f"second{second_id}"} <= outputs
    # The added site repeats the first member once, for the comparison of its program's results.
    for name in ("first", "second"):
        assert (workspace.directory / f"started-{name}").read_text().split().count(first_id) == 1
