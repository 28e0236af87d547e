"""The output directory or the members' scratch directory is on a small file system that fills up."""

import contextlib
import os
import time

import pytest
from harness import wait_until
from launcher_support import finish_job, hold_unit
from notify_support import get_notify_command, wait_for_event
from table_support import find_processes, list_column, start_table

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system needs root")

UNIT_COUNT = 300
WORD_COUNT = 2000


@pytest.fixture
def small_disk(workspace):
    directory = workspace.directory / "disk"
    directory.mkdir()
    workspace.run_command("mount", "-t", "tmpfs", "-o", "size=96m", "none", directory)
    yield directory
    workspace.kill_live_processes()
    workspace.run_command("umount", "--lazy", directory)


def fill_disk(directory):
    path = directory / "filler"
    with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))
    return path


def is_waiting_for_space(status):
    return status["state"] == "stalled" and "no space is left" in status["message"]


def restart_waiting_master(job):
    master = job.kill_process("master")
    job.wait_for_status(
        lambda status: status["incarnation"] > master["incarnation"] and is_waiting_for_space(status)
    )


@pytest.mark.parametrize("replica_count", [0, 2])
def test_job_waits_for_space_and_goes_on(workspace, compile_program, small_disk, replica_count):
    program = compile_program("programs/scheduling_probe.c")
    configuration = workspace.write_configuration(
        [{"name": "x86", "workers": 1}], log_replicas=replica_count, notify=get_notify_command(workspace)
    )
    first_hold_path, last_hold_path = hold_unit(workspace, 50), hold_unit(workspace, UNIT_COUNT - 1)
    job = workspace.start_job(
        program, UNIT_COUNT, 1, WORD_COUNT, configuration=configuration, output="disk/output"
    )
    job.wait_for_saved_count(1)
    filler_path = fill_disk(small_disk)
    first_hold_path.unlink()
    job.wait_for_status(is_waiting_for_space)
    wait_for_event(workspace, "disk_low")
    assert "no space is left" in wait_for_event(workspace, "stalled")["message"]
    restart_waiting_master(job)
    filler_path.unlink()
    job.wait_for_status(lambda status: status["state"] == "running")
    finish_job(job, last_hold_path)


def test_job_waits_for_replicas_whose_disks_are_full(workspace, compile_program, small_disk):
    program = [compile_program("programs/scheduling_probe.c"), UNIT_COUNT, 1, WORD_COUNT]
    configuration = workspace.write_configuration([{"name": "x86", "workers": 1}], log_replicas=2)
    (workspace.directory / "output").mkdir()
    (workspace.directory / "output/replicas").symlink_to(small_disk)
    first_hold_path, last_hold_path = hold_unit(workspace, 50), hold_unit(workspace, UNIT_COUNT - 1)
    job = workspace.start_job(*program, configuration=configuration)
    job.wait_for_saved_count(1)
    # The replicas' reserves must not leave room for the remaining results.
    wait_until(lambda: [path.stat().st_size for path in small_disk.glob("*/reserve")] == [1 << 20] * 2)
    for path in small_disk.glob("*/reserve"):
        path.unlink()
    filler_path = fill_disk(small_disk)
    first_hold_path.unlink()
    assert "of replica " in job.wait_for_status(is_waiting_for_space)["message"]
    restart_waiting_master(job)
    filler_path.unlink()
    job.wait_for_status(lambda status: status["state"] == "running")
    finish_job(job, last_hold_path)
    assert "exited" not in job.read_output()


def test_attempt_is_discarded_when_its_disk_becomes_nearly_full(workspace, small_disk):
    """No test write fails, as none does if another process fills the disk and removes its file at once."""
    marker = workspace.write_file("first_attempt", "")
    script = f"echo {{x}} > state; if rm {marker}; then sleep 1000; fi; cat state"
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], max_attempts=1)
    options = ["--scratch-directory", small_disk]
    job = start_table(workspace, "x\n1\n", "sh", "-c", script, options=options, configuration=configuration)
    wait_until(lambda: find_processes(workspace, "sleep"))
    (small_disk / "filler").write_bytes(bytes(95 << 20))
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["1\n"]


def test_status_names_the_cause_while_another_writer_takes_all_space(workspace, compile_program, small_disk):
    first_hold_path, last_hold_path = hold_unit(workspace, 50), hold_unit(workspace, UNIT_COUNT - 1)
    program = [compile_program("programs/scheduling_probe.c"), UNIT_COUNT, 1, WORD_COUNT]
    job = workspace.start_job(*program, output="disk/output", options=["--workers", 1])
    job.wait_for_saved_count(1)
    filler_path = fill_disk(small_disk)
    first_hold_path.unlink()
    job.wait_for_status(is_waiting_for_space)
    with job.pause_process("master"):
        fill_disk(small_disk)
        fill_time = time.time()
    job.wait_for_status(lambda status: status["updated_at"] > fill_time + 1 and is_waiting_for_space(status))
    # The supervisor must record the new master, or the status would be "starting".
    with job.pause_process("master"):
        fill_disk(small_disk)
        restart_waiting_master(job)
    filler_path.unlink()
    finish_job(job, last_hold_path)


def test_start_on_a_full_disk_has_the_exit_status_of_a_resumable_job(workspace, small_disk):
    workspace.write_file("table.csv", "x\n1\n")
    options = {"output": "disk/output", "options": ["--workers", 1, "--table", "table.csv"]}
    filler_path = fill_disk(small_disk)
    job = workspace.run_job("echo", "{x}", expected_status=3, **options)
    assert "No space left" in job.read_output()
    filler_path.unlink()
    workspace.run_job("echo", "{x}", **options).verify_results()
