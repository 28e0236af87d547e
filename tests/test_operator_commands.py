"""init, pause, resume, cancel, retry, exclude and recover."""

import shutil
import socket
import time

import pytest
from launcher_support import finish_job, hold_unit, wait_for_workers

TWO_WORKERS = ["--workers", 2]


@pytest.fixture
def probe(compile_program):
    return compile_program("programs/scheduling_probe.c")


def wait_until_idle(job):
    """Waits until no result is saved for a second, and returns the saved count."""
    saved_count = None
    while saved_count != (saved_count := job.get_status()["saved_count"]):
        time.sleep(1)
    return saved_count


def test_init_writes_a_configuration_and_credentials_that_run(workspace, probe):
    workspace.run_metacomm("init")
    configuration = workspace.directory / "metacomm.toml"
    secret = (workspace.directory / "metacomm-job" / "secret").read_text()
    configuration.write_text('[[site]]\nname = "edited"\nworkers = 2\n')
    assert "site edited: 2 workers" in workspace.run_metacomm("init").stdout
    job = workspace.run_job(probe, 10, 0, 1, options=["--job", "metacomm-job"])
    assert (job.output_directory / "job" / "secret").read_text() == secret
    assert job.get_status()["sites"][0]["name"] == "edited"

    workspace.run_metacomm("init", "--job", "other-job")
    job = workspace.run_job(probe, 10, 0, 1, options=["--job", "other-job"], expected_status=2)
    assert "belongs to another job" in job.read_output()


@pytest.mark.parametrize(
    ("halt", "undo"),
    [
        (["pause"], ["resume"]),
        (["exclude", socket.gethostname()], ["exclude", socket.gethostname(), "--undo"]),
    ],
)
def test_no_unit_starts_until_the_request_is_undone(workspace, probe, halt, undo):
    job = workspace.start_job(probe, 100_000, 20, 1, options=TWO_WORKERS)
    job.wait_for_saved_count(1)
    workspace.run_metacomm(halt[0], "output", *halt[1:])
    saved_count = wait_until_idle(job)
    assert saved_count < 100_000
    workspace.run_metacomm(undo[0], "output", *undo[1:])
    job.wait_for_saved_count(saved_count + 20)


def test_cancel_stops_a_detached_job_resumably(workspace, probe):
    hold_path = hold_unit(workspace)
    job = workspace.start_job(probe, 20, 0, 1, options=TWO_WORKERS)
    wait_for_workers(job, 2)
    job.process.kill()
    job.process.wait()
    assert "has stopped" in workspace.run_metacomm("cancel", "output").stdout
    assert workspace.find_live_processes() == []
    assert job.get_status()["state"] == "cancelled"
    assert "not running" in workspace.run_metacomm("cancel", "output").stdout
    finish_job(workspace.start_job(probe, 20, 0, 1, options=TWO_WORKERS), hold_path)


def test_retry_runs_failed_units_again(workspace, probe):
    crash_path = workspace.write_file("crash-7", "")
    workspace.run_job(probe, 20, 0, 1, options=TWO_WORKERS, expected_status=1)
    crash_path.unlink()
    job = workspace.run_job(probe, 20, 0, 1, options=TWO_WORKERS, expected_status=1)
    assert "saved 19 of 20 (95%), 1 failed" in job.read_output()
    workspace.run_metacomm("retry", "output")
    workspace.run_job(probe, 20, 0, 1, options=TWO_WORKERS).verify_results()


def test_lost_log_is_recomputed_only_after_each_recover(workspace, probe):
    job = workspace.run_job(probe, 200, 5, 1, options=TWO_WORKERS)
    for _ in range(2):
        shutil.rmtree(job.output_directory / "log")
        job = workspace.run_job(probe, 200, 5, 1, options=TWO_WORKERS, expected_status=3)
        assert "metacomm recover" in job.read_output()
        workspace.run_metacomm("recover", "output")
        workspace.run_job(probe, 200, 5, 1, options=TWO_WORKERS).verify_results()


@pytest.mark.parametrize("command", ["pause", "resume", "cancel", "retry", "recover"])
def test_directory_without_a_job_is_refused(workspace, command):
    assert "not the output directory" in workspace.run_metacomm(command, ".", expected_status=2).stderr
