"""The single-role commands and `metacomm node`. Loopback addresses stand in for hosts."""

import os
import shutil

import pytest
from harness import Job, wait_until
from launcher_support import assign_ports, finish_job, hold_unit, wait_for_restart, wait_for_workers


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), 60, 1, 4]


def create_job_directory(workspace, sites, **settings):
    sites = assign_ports([site | {"launcher": "manual"} for site in sites])
    configuration = workspace.write_configuration(sites, **settings)
    workspace.run_metacomm("init", "--config", configuration, "--job", "job")


def start_role(workspace, role, *arguments):
    return workspace.start_command("metacomm", role, "--job", "job", *arguments)


def start_master(workspace, program, output="output", *options):
    process = start_role(workspace, "master", "--output", output, *options, "--", *program)
    return Job(workspace, workspace.directory / output, process)


def test_workers_join_and_leave_a_running_ensemble(workspace, program):
    hold_path = hold_unit(workspace)
    job = workspace.start_job(*program, options=["--workers", 0])
    wait_for_workers(job, 0)
    command = ["metacomm", "worker", "--job", "output", "--count", 2, "--", *program]
    leaving, staying = workspace.start_command(*command), workspace.start_command(*command)
    wait_for_workers(job, 4)
    leaving.terminate()
    leaving.terminate()
    finish_job(job, hold_path)
    assert staying.wait(120) == 0
    assert leaving.wait(120) == 3
    assert all(int(line.split()[1]) > 0 for line in (workspace.directory / "starts").read_text().splitlines())


def test_automatic_worker_counts_follow_each_hosts_affinity_mask(workspace, program):
    processors = sorted(os.sched_getaffinity(0))[:2]
    both, one = ["taskset", "-c", ",".join(map(str, processors))], ["taskset", "-c", str(processors[0])]
    sites = [
        {"name": "wide", "workers": "auto", "command_prefix": both},
        {"name": "narrow", "workers": "auto", "command_prefix": one},
        {"name": "threaded", "workers": "auto", "command_prefix": both, "cores_per_worker": 2},
    ]
    hold_path = hold_unit(workspace)
    job = workspace.start_job(*program, configuration=workspace.write_configuration(sites))
    wait_for_workers(job, len(processors) + 2)
    wait_until(lambda: len(job.find_processes("worker", site="wide")) == len(processors))
    wait_for_restart(job, job.kill_process("worker", len(processors) - 1, site="wide"))
    command = ["metacomm", "worker", "--job", "output", "--site", "narrow", "--count", "auto", "--", *program]
    added_workers = workspace.start_command(*both, *command)
    expected_counts = [len(processors), 1 + len(processors), 1]
    job.wait_for_status(lambda status: [site["worker_count"] for site in status["sites"]] == expected_counts)
    finish_job(job, hold_path)
    assert added_workers.wait(120) == 0


def test_one_node_command_per_host_runs_the_job_and_ends(workspace, program):
    sites = [
        {"name": "home", "hosts": ["127.0.0.[2-4]"], "workers": 4},
        {
            "name": "away",
            "hosts": ["127.0.0.5"],
            "gateway_hosts": ["127.0.0.6"],
            "workers": 2,
            "abi": "ppc32",
        },
    ]
    create_job_directory(workspace, sites, master_host="127.0.0.1")
    hold_path = hold_unit(workspace)
    nodes = [
        start_role(
            workspace, "node", "--host", f"127.0.0.{number}", "--output", f"host{number}", "--", *program
        )
        for number in range(1, 7)
    ]
    job = Job(workspace, workspace.directory / "host1", nodes[0])
    wait_for_workers(job, 6)
    wait_for_restart(job, job.kill_process("master"))
    finish_job(job, hold_path)
    assert [node.wait(120) for node in nodes] == [0] * 6
    assert workspace.find_live_processes() == []
    assert (workspace.directory / "host4" / "replicas" / "0").is_dir()
    completed = workspace.run_metacomm(
        "node", "--job", "job", "--output", "o", "--", *program, expected_status=2
    )
    assert "no process at a manual site" in completed.stderr


def test_master_moves_to_an_empty_directory(workspace, program):
    create_job_directory(workspace, [{"name": "home", "address": "127.0.0.1", "workers": 2}], log_replicas=2)
    hold_path = hold_unit(workspace)
    services = [
        start_role(workspace, role, "--index", index) for role in ("gateway", "replica") for index in (0, 1)
    ]
    workers = start_role(workspace, "worker", "--count", 2, "--first-rank", 1, "--", *program)
    first_job = start_master(workspace, program, "first")
    first_job.wait_for_saved_count(30)
    second_master = start_master(workspace, program, "first")
    second_master.wait_for_exit(2)
    assert "in use by another run" in second_master.read_output()

    master_pid = first_job.wait_for_process("master")["pid"]
    first_job.process.kill()
    wait_until(lambda: master_pid not in [process.pid for process in workspace.find_live_processes()])
    shutil.rmtree(first_job.output_directory)
    finish_job(start_master(workspace, program, "second"), hold_path)
    assert len((workspace.directory / "starts").read_text().splitlines()) < 70
    assert workers.wait(120) == 0
    assert [service.wait(120) for service in services] == [0] * 4
    assert workspace.find_live_processes() == []


def test_wrong_secret_and_invalid_options_get_clear_errors(workspace, program):
    create_job_directory(workspace, [{"name": "home", "address": "127.0.0.1", "workers": 1, "gateways": 1}])
    start_role(workspace, "gateway")
    shutil.copytree(
        workspace.directory / "job", workspace.directory / "wrong", ignore=shutil.ignore_patterns("data")
    )
    workspace.write_file("wrong/secret", "0" * 64)
    for arguments, message in [
        (["worker", "--job", "wrong", "--", *program], "secret"),
        (["worker", "--job", "job", "--site", "away", "--", *program], 'no site "away"'),
        (["worker", "--job", "job", "--first-rank", 0, "--", *program], "ranks 0 to 0"),
        (["gateway", "--job", "job", "--index", 1], "has 1 gateways"),
        (["replica"], "--job is required"),
    ]:
        assert message in workspace.run_metacomm(*arguments, expected_status=2).stderr
