"""A replacement master has the standard input of the first one, or is refused."""

import pytest
from harness import Job
from launcher_support import finish_job, hold_unit, wait_for_restart
from simulated_hosts import HOST_VARIABLE, HOSTS, ORIGIN, SimulatedHosts

# The master appends the size of its standard input to ./sizes, unless ./skips_input exists.
WRAPPER = """#!/bin/sh
cd "$(dirname "$0")"
[ "$METACOMM_RANK" != 0 ] || [ -e skips_input ] || wc -c >> sizes
exec "$@"
"""


@pytest.fixture
def program(workspace, compile_program):
    wrapper = workspace.write_file("wrapper", WRAPPER, 0o755)
    return [wrapper, compile_program("programs/scheduling_probe.c"), 20, 1, 4]


def start_job_with_input(workspace, redirection, size, output_directory, *arguments):
    with (workspace.directory / "input").open("wb") as file:
        file.truncate(size)
    command = ["sh", "-c", f'{redirection} "$@"', "sh", "metacomm", "run", "--output", output_directory]
    process = workspace.start_command(*command, *arguments, environment={HOST_VARIABLE: ORIGIN})
    return Job(workspace, output_directory, process)


def read_sizes(workspace):
    return list(map(int, (workspace.directory / "sizes").read_text().split()))


@pytest.mark.parametrize("redirection", ["< input", "cat input |"])
@pytest.mark.parametrize("size", [64 << 20, 65 << 20])
def test_restarted_master_has_a_large_input_or_is_refused(workspace, program, redirection, size):
    hold_path = hold_unit(workspace, 19)
    arguments = [redirection, size, workspace.directory / "output", "--workers", 1, "--", *program]
    job = start_job_with_input(workspace, *arguments)
    job.wait_for_saved_count(1)
    master = job.kill_process("master")
    if size > 64 << 20:
        job.wait_for_exit(2)
        assert "needs more standard input than is stored" in job.read_output()
        job = start_job_with_input(workspace, *arguments)
    else:
        wait_for_restart(job, master)
    finish_job(job, hold_path)
    assert read_sizes(workspace) == [size, size]


@pytest.mark.parametrize("redirection, expected_status", [("< input", 0), ("cat input |", 2)])
def test_new_master_reads_further_than_the_lost_one(workspace, program, redirection, expected_status):
    size = 3 << 20
    hold_path = hold_unit(workspace)
    skip_path = workspace.write_file("skips_input", "")
    hosts = SimulatedHosts(workspace, "ssh", program)
    arguments = ["--config", hosts.configuration, "--", *program]
    start_job_with_input(workspace, redirection, size, hosts.get_output_directory(ORIGIN), *arguments)
    hosts.wait_for_takeover_availability(ORIGIN)
    # The first master is past its wrapper. The next one may start before kill_host returns.
    skip_path.unlink()
    assert not (workspace.directory / "sizes").exists()
    hosts.kill_host(ORIGIN, loses_disk=True)
    hold_path.unlink()
    status = hosts.wait_for_exit(HOSTS[-1], [expected_status])
    if expected_status == 0:
        assert set(read_sizes(workspace)) == {size}
    else:
        assert "needs more standard input than is stored" in status["message"]
