"""Old hosts, and sites that lack metacomm or the program. This build stands in for a portable one."""

import platform
import shutil

import pytest
from cluster_services import SshServer
from launcher_support import assign_ports, hold_unit
from simulated_hosts import HOSTS, ORIGIN, SimulatedHosts

MACHINE = platform.machine()


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), 20, 1, 4]


def write_tarball(workspace, architecture):
    version = workspace.run_metacomm("--version").stdout.split()[1]
    name = f"metacomm-{version}-portable-{architecture}.tar.gz"
    workspace.run_command("tar", "cf", name, "-I", "gzip -1", "-C", workspace.prefix, "./bin")
    return name


@pytest.mark.parametrize("installed_version", [None, "metacomm 0.0.1"])
def test_site_gets_metacomm_and_the_program_once(workspace, program, installed_version):
    server = SshServer(workspace, "LogLevel VERBOSE")
    if installed_version:
        workspace.write_file("old", f"#!/bin/sh\necho {installed_version}\n", 0o755)
    settings = {"metacomm_path": workspace.directory / "old", "send_program": True}
    site = server.describe_site("away", hosts=["127.0.0.[2-4]"], **settings)
    configuration = workspace.write_configuration(assign_ports([{"name": "home", "workers": 0}, site]))
    write_tarball(workspace, MACHINE)
    for output, copy_count, login_count in [("first", 2, 4), ("second", 0, 8)]:
        job = workspace.run_job(*program, configuration=configuration, output=output)
        job.verify_results()
        assert job.read_output().count("metacomm: copying") == copy_count
        # One for the deployment, and one for each host's agent.
        assert server.count_log_lines("Accepted publickey") == login_count
    installed = server.directory / ".metacomm/installed"
    assert len(list(installed.glob("metacomm-*/bin/metacomm"))) == 1
    assert [path.read_bytes() for path in installed.glob("program-*/*")] == [program[0].read_bytes()]


def test_table_run_uses_the_sent_program(workspace):
    server = SshServer(workspace)
    (workspace.directory / "empty").mkdir()
    settings = {"send_program": True, "working_directory": workspace.directory / "empty"}
    site = server.describe_site("away", hosts=["127.0.0.2"], **settings)
    configuration = workspace.write_configuration(assign_ports([{"name": "home", "workers": 0}, site]))
    workspace.write_file("it's a model", "#!/bin/sh\nprintf $1\n", 0o755)
    workspace.write_file("table.csv", "x\n7\n")
    job = workspace.run_job(
        "./it's a model", "{x}", configuration=configuration, options=["--table", "table.csv"]
    )
    assert [row["stdout"] for row in job.export_rows()] == ["7"]


def test_replica_takes_over_with_the_sent_program(workspace, program):
    workspace.environment["HOME"] = str(workspace.directory)
    path = shutil.copy(program[0], workspace.directory / "model")
    hold_path = hold_unit(workspace)
    hosts = SimulatedHosts(workspace, "ssh", [path, *program[1:]], site={"send_program": True})
    hosts.start()
    hosts.wait_for_takeover_availability(ORIGIN)
    hosts.freeze_host(ORIGIN)
    path.unlink()
    hosts.kill_host(ORIGIN, loses_disk=True)
    hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    hold_path.unlink()
    hosts.wait_for_status(HOSTS[-1], lambda status: status["state"] == "complete")


def test_missing_and_damaged_builds_are_named(workspace, program):
    server = SshServer(workspace)
    site = server.describe_site("away", hosts=["127.0.0.2"], metacomm_path="/missing")
    configuration = workspace.write_configuration(assign_ports([site]))
    name = write_tarball(workspace, "ppc32").replace("ppc32", MACHINE)
    output = workspace.run_job(*program, configuration=configuration, expected_status=2).read_output()
    assert f"site away has no metacomm; install it there, or put {name}" in output
    workspace.write_file(name, "not a tarball")
    assert (
        "cannot copy"
        in workspace.run_job(*program, configuration=configuration, expected_status=2).read_output()
    )
    assert list((server.directory / ".metacomm/installed").iterdir()) == []


@pytest.mark.skipif(MACHINE != "x86_64", reason="programs/old_kernel.c is for x86-64")
def test_jobs_need_only_the_system_calls_of_linux_3_10(workspace, compile_program):
    old_kernel = compile_program("programs/old_kernel.c", compiler="cc")
    workspace.write_file("table.csv", "x\n1\n2\n")
    configuration = workspace.write_configuration(
        [{"name": "master", "workers": 0}, {"name": "legacy", "workers": 2}]
    )
    arguments = ["--config", configuration, "--output", "output", "--table", "table.csv"]
    workspace.run_command(old_kernel, "metacomm", "run", *arguments, "--", "printf", "{x}")
    workspace.run_metacomm("verify", "output")
    program = compile_program("programs/launcher_mpi.c")
    assert "rank 2 of 3" in workspace.run_command(old_kernel, "mpiexec.metacomm", "-n", 3, program).stdout


def test_older_kernel_is_named(workspace):
    completed = workspace.run_command(
        "setarch", MACHINE, "--uname-2.6", "metacomm", "--version", expected_status=2
    )
    assert "needs 3.10 or later" in completed.stderr
