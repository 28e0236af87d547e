"""The ssh launcher, against a real sshd."""

import shutil

import pytest
from cluster_services import SshServer
from harness import wait_until
from launcher_support import assign_ports, finish_job, hold_unit, wait_for_restart, wait_for_workers


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), 60, 1, 4]


@pytest.fixture
def server(workspace):
    return SshServer(workspace)


@pytest.fixture
def configuration(workspace, server):
    sites = [
        server.describe_site("home", hosts=["127.0.0.[2-4]"], workers=3),
        server.describe_site(
            "away", hosts=["127.0.0.5"], gateway_hosts=["127.0.0.6"], workers=2, dial_only=True
        ),
    ]
    return workspace.write_configuration(assign_ports(sites))


def find_processes_named(workspace, *names):
    return [process for process in workspace.find_live_processes() if process.name().startswith(names)]


def test_job_runs_on_its_hosts_and_outlives_the_ssh_connections(workspace, server, configuration, program):
    hold_path = hold_unit(workspace)
    job = workspace.start_job(*program, configuration=configuration)
    wait_for_workers(job, 5)
    processes = job.wait_for_status(lambda status: len(status["processes"]) == 12)["processes"]
    assert [entry["host"][-1] for entry in processes if entry["role"] == "worker"] == list("55234")
    assert [entry["host"][-1] for entry in processes if entry["role"] == "replica"] == list("43")
    for entry in processes:
        if entry["role"] in ("gateway", "replica"):
            assert entry["data_directory"].startswith(str(workspace.directory / f"{entry['site']} files"))

    server.stop()
    for client in find_processes_named(workspace, "ssh"):
        client.kill()
    wait_until(lambda: "cannot reach the agent" in job.read_output())
    victim = job.kill_process("worker", site="away")
    server.start()
    wait_for_restart(job, victim)
    assert job.find_processes("worker", site="home") == [
        entry for entry in processes if (entry["role"], entry["site"]) == ("worker", "home")
    ]
    finish_job(job, hold_path)
    wait_until(lambda: not find_processes_named(workspace, "metacomm", "scheduling"))


def test_master_moves_to_a_host_with_only_the_job_directory(workspace, configuration, program):
    hold_path = hold_unit(workspace)
    first_job = workspace.start_job(*program, configuration=configuration, output="first")
    saved_count = first_job.wait_for_saved_count(30)["saved_count"]
    shutil.copytree(first_job.output_directory / "job", workspace.directory / "copy")

    # The first master is still running; the new run takes over its hosts.
    second_job = workspace.start_job(*program, output="second", options=["--job", "copy"])
    first_job.wait_for_exit(3)
    second_job.wait_for_saved_count(saved_count)
    finish_job(second_job, hold_path)
    assert len((workspace.directory / "starts").read_text().splitlines()) < 60 + saved_count


def test_one_unreachable_host_is_tolerated_but_a_whole_site_is_an_error(workspace, server, program):
    site = server.describe_site("home", hosts=["127.0.0.2", "127.0.0.7"], gateway_hosts=["127.0.0.2"])
    configuration = workspace.write_configuration(assign_ports([site]), log_replicas=0)
    workspace.run_job(*program, configuration=configuration).verify_results()
    server.stop()
    job = workspace.run_job(*program, configuration=configuration, output="other", expected_status=2)
    assert "Connection refused" in job.read_output()


def test_mpi_output_and_exit_status_cross_ssh(workspace, configuration, compile_program):
    program = compile_program("programs/launcher_mpi.c")
    completed = workspace.run_command(
        "mpiexec.metacomm", "--config", configuration, program, "fail", expected_status=5
    )
    assert "rank 5 of 6 at away has 15" in completed.stdout
