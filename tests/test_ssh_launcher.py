"""The ssh launcher, against a real sshd."""

import shutil

import pytest
from cluster_services import SshServer, write_jump_configuration
from harness import wait_until
from launcher_support import (
    assign_ports,
    find_processes_named,
    finish_job,
    hold_unit,
    wait_for_restart,
    wait_for_workers,
)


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


@pytest.mark.parametrize("executable", ["ssh", "/usr/bin/ssh"])
@pytest.mark.parametrize("route", ["ProxyJump login", "ProxyCommand ssh -F jump_config -W %h:%p login"])
def test_jump_host_that_rejects_the_key_gets_three_attempts_and_no_password(
    workspace, server, program, executable, route
):
    settings = ["AuthorizedKeysFile /dev/null", "PasswordAuthentication yes", "LogLevel VERBOSE"]
    login = SshServer(workspace, *settings, name="login")
    command = [executable, "-F", write_jump_configuration(workspace, login, server, route)]
    site = server.describe_site("away", hosts=["n[1-20]"], ssh_command=command, address="127.0.0.1")
    job = workspace.run_job(
        *program, configuration=workspace.write_configuration(assign_ports([site])), expected_status=2
    )
    assert "ssh authentication failed" in job.read_output()
    assert "Permission denied (publickey,password)" in job.read_output()
    assert login.count_log_lines("Failed password") == login.count_log_lines("Failed none") == 0
    assert 3 <= login.count_log_lines("Connection from") <= 6  # More than 3 only if a handshake takes 3 s.


def test_hosts_share_one_connection_to_the_jump_host(workspace, program):
    login, server = SshServer(workspace, name="login"), SshServer(workspace, "MaxStartups 100")
    command = ["ssh", "-F", write_jump_configuration(workspace, login, server, "ProxyJump login")]
    site = server.describe_site("away", hosts=["n[1-16]"], ssh_command=command, address="127.0.0.1")
    hold_path = hold_unit(workspace)
    job = workspace.start_job(*program, configuration=workspace.write_configuration(assign_ports([site])))
    wait_for_workers(job, 16)
    assert login.count_log_lines("Accepted publickey") <= 4  # More than 1 only if a handshake takes 3 s.
    finish_job(job, hold_path)
    wait_until(
        lambda: set(find_processes_named(workspace, "ssh")) <= set(find_processes_named(workspace, "sshd"))
    )


@pytest.mark.parametrize("shell", ["tcsh", "bash"])
def test_login_shell_passes_special_characters_unchanged(workspace, program, shell):
    server = SshServer(workspace, f'ForceCommand {shell} -c "$SSH_ORIGINAL_COMMAND"')
    directory = workspace.directory / "it's !1 \\ $HOME"
    site = server.describe_site("home", hosts=["127.0.0.2"], directory=directory)
    workspace.run_job(*program, configuration=workspace.write_configuration(assign_ports([site])))
    assert list(directory.glob("home-*/gateways"))
