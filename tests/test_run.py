"""`metacomm run` and `metacomm status` with local sites."""

import json
import os
import pty
import signal
import subprocess

import psutil
import pytest
from harness import wait_until
from launcher_support import finish_job, hold_unit, wait_for_restart, wait_for_workers


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), 50, 1, 4]


@pytest.fixture
def held_job(workspace, program):
    """Three sites with replicas and an emulated link. It runs until its hold_path is removed."""
    hold_path = hold_unit(workspace)
    configuration = workspace.write_three_site_configuration(2, {"delay": "1ms"}, log_replicas=2)
    job = workspace.start_job(*program, configuration=configuration)
    job.hold_path = hold_path
    job.repeat = lambda: workspace.start_job(*program, configuration=configuration)
    wait_for_workers(job, 6)
    return job


def run_locally(workspace, *program, expected_status=0, output="output"):
    return workspace.run_metacomm(
        "run", "--workers", 2, "--output", output, "--", *program, expected_status=expected_status
    )


def test_run_shows_master_output_and_summary_and_repeats_without_computing(workspace, program):
    for _ in range(2):
        completed = run_locally(workspace, *program)
        assert completed.stdout == "handled 50 units\n"
        assert "saved 50 of 50" in completed.stderr
        assert workspace.find_live_processes() == []
    started_units = [line.split()[0] for line in (workspace.directory / "starts").read_text().splitlines()]
    assert len(set(started_units)) == 50
    assert len(started_units) < 60
    status = json.loads(workspace.run_metacomm("status", "output", "--json").stdout)
    assert (status["state"], status["saved_count"], status["processes"]) == ("complete", 50, [])
    assert "state: complete" in workspace.run_metacomm("status", "output").stdout


def test_status_lists_processes_that_listen_on_loopback_only(held_job):
    processes = held_job.wait_for_status(lambda status: len(status["processes"]) == 15)["processes"]
    ranks = {entry["rank"]: entry["site"] for entry in processes if "rank" in entry}
    assert [ranks[rank] for rank in range(7)] == ["x86"] * 3 + ["legacy"] * 2 + ["arm"] * 2
    directories = [entry["data_directory"] + "/" for entry in processes if entry["role"] != "worker"]
    assert len(directories) == 9
    assert all(sum(other.startswith(directory) for other in directories) == 1 for directory in directories)

    secret_path = held_job.output_directory / "job" / "secret"
    assert secret_path.stat().st_mode & 0o077 == 0
    pids = set()
    for process in held_job.workspace.find_live_processes():
        assert secret_path.read_text() not in " ".join(process.cmdline() + list(process.environ().values()))
        pids.add(process.pid)
    listeners = [item for item in psutil.net_connections("tcp") if item.status == psutil.CONN_LISTEN]
    assert {item.laddr.ip for item in listeners if item.pid in pids} == {"127.0.0.1"}


def test_workers_reach_the_gateways_through_their_agent(workspace, program):
    """With few units, no worker has the traffic for which it would dial the gateways itself."""
    hold_path = hold_unit(workspace)
    job = workspace.start_job(program[0], 6, 1, 4, options=["--workers", 3])
    wait_for_workers(job, 3)
    job.wait_for_saved_count(1)
    wait_until(lambda: len(job.find_processes("worker")) == 3)
    pids = {entry["pid"] for entry in job.find_processes("worker")}
    assert [item for item in psutil.net_connections("tcp") if item.pid in pids] == []
    finish_job(job, hold_path)


def test_log_has_no_record_of_the_pipes_of_a_worker(workspace, program):
    run_locally(workspace, *program)
    (segment,) = (workspace.directory / "output" / "log").glob("*.log")
    assert b"pipe:[" not in segment.read_bytes()


def test_every_role_is_restarted(held_job):
    for role in ("worker", "gateway", "replica", "master"):
        wait_for_restart(held_job, held_job.kill_process(role))
    finish_job(held_job, held_job.hold_path)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interruption_leaves_no_process_and_the_same_command_resumes(held_job, signal_number):
    held_job.wait_for_saved_count(1)
    held_job.signal_process("gateway", signal.SIGSTOP)
    os.killpg(held_job.process.pid, signal_number)
    held_job.wait_for_exit(3)
    assert held_job.workspace.find_live_processes() == []
    assert held_job.get_status()["state"] == "interrupted"
    finish_job(held_job.repeat(), held_job.hold_path)


def test_job_outlives_the_launcher_and_ends_by_itself(held_job):
    os.killpg(held_job.process.pid, signal.SIGKILL)
    held_job.process.wait()
    wait_for_restart(held_job, held_job.kill_process("master"))
    held_job.hold_path.unlink()
    wait_until(lambda: not held_job.workspace.find_live_processes())
    held_job.verify_results()


@pytest.mark.parametrize("kills_supervisor", [False, True])
def test_same_command_reattaches_to_the_running_processes(held_job, kills_supervisor):
    status = held_job.get_status()
    master = [held_job.wait_for_process("master")]
    held_job.process.kill()
    held_job.process.wait()
    if kills_supervisor:
        os.kill(status["supervisor"]["pid"], signal.SIGKILL)
    assert "another program" in run_locally(held_job.workspace, "true", expected_status=2).stderr
    job = held_job.repeat()
    wait_until(lambda: "reattached" in job.read_output() and job.find_processes("master") == master)
    finish_job(job, held_job.hold_path)
    assert "handled 50 units" in job.read_output()
    assert job.workspace.find_live_processes() == []


def test_job_outlives_its_supervisor_and_agents(held_job):
    status = held_job.wait_for_status(lambda status: len(status["agents"]) == 4)
    worker = held_job.wait_for_process("worker", site="arm")
    for entry in [status["supervisor"], *status["agents"]]:
        os.kill(entry["pid"], signal.SIGKILL)
    wait_for_restart(held_job, worker)
    finish_job(held_job, held_job.hold_path)
    assert held_job.workspace.find_live_processes() == []


def test_second_run_on_the_same_directory_is_refused(held_job):
    second_job = held_job.repeat()
    second_job.wait_for_exit(2)
    assert "in use by another run" in second_job.read_output()
    finish_job(held_job, held_job.hold_path)


def test_resume_with_another_unit_count_is_refused(workspace, program):
    run_locally(workspace, *program)
    assert (
        "unit_count (51 instead of 50)"
        in run_locally(workspace, program[0], 51, 1, 4, expected_status=2).stderr
    )
    run_locally(workspace, *program)


@pytest.mark.parametrize(
    ("command", "message"),
    [
        (["./missing"], "cannot execute ./missing: No such file"),
        (["true"], "exited with status 0 without calling mc_run_ensemble or MPI_Init"),
        (["sh", "-c", "echo no forcing file >&2; exit 4"], "status 4 without calling"),
        (["sh", "-c", "kill -SEGV $$"], "was killed by signal 11"),
    ],
)
def test_program_that_cannot_start_gets_a_clear_error(workspace, command, message):
    assert message in run_locally(workspace, *command, expected_status=2).stderr
    assert workspace.find_live_processes() == []


@pytest.mark.parametrize("key", ["program", "command_prefix"])
def test_site_that_cannot_start_ends_the_run(workspace, program, key):
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 2, key: ["./missing"]}]
    job = workspace.run_job(*program, configuration=workspace.write_configuration(sites), expected_status=2)
    assert "site away" in job.read_output()
    assert "cannot execute ./missing" in job.read_output()


def test_invalid_usage_gets_status_2(workspace, program):
    workspace.write_file("file", "")
    completed = run_locally(workspace, *program, output="file/output", expected_status=2)
    assert "cannot write to the output directory file/output" in completed.stderr
    configuration = workspace.write_file("bad.toml", '[[site]]\nname = "a"\nwrokers = 2\n')
    job = workspace.run_job(*program, configuration=configuration, expected_status=2)
    assert "bad.toml:3: site.wrokers: unknown key" in job.read_output()
    assert not job.output_directory.exists()
    assert "job.json" in workspace.run_metacomm("status", ".", expected_status=2).stderr


def test_site_program_and_command_prefix_apply(workspace, program):
    wrapper = ["sh", "-c", 'echo "$LABEL $METACOMM_RANK" >> ranks; exec "$0" "$@"', program[0]]
    away = {"name": "away", "workers": 1, "program": wrapper, "command_prefix": ["env", "LABEL=prefixed"]}
    workspace.run_job(
        *program, configuration=workspace.write_configuration([{"name": "a", "workers": 0}, away])
    )
    assert (workspace.directory / "ranks").read_text() == "prefixed 1\n"


def test_progress_line_on_a_terminal(workspace, program):
    hold_path = hold_unit(workspace)
    controller, terminal = pty.openpty()
    command = ["metacomm", "run", "--workers", "2", "--output", "output", "--", *map(str, program)]
    process = subprocess.Popen(
        command,
        cwd=workspace.directory,
        env=workspace.environment,
        stdin=terminal,
        stdout=terminal,
        stderr=terminal,
    )
    os.close(terminal)
    text = b""
    while b"local: 2 workers" not in text:
        text += os.read(controller, 4096)
    assert b"\rsaved " in text
    assert b"/s, ETA " in text
    hold_path.unlink()
    assert process.wait(120) == 0
    os.close(controller)
