"""Two masters of one job without replicas. Only the gateways can tell them apart."""

import shutil

import psutil
import pytest
from harness import wait_until
from launcher_support import finish_job, hold_unit
from test_manual_start import create_job_directory, start_master, start_role

UNIT_COUNT = 20


def start_job_with_held_unit(workspace, program, unit_id):
    create_job_directory(workspace, [{"name": "home", "address": "127.0.0.1", "workers": 1}])
    hold_path = hold_unit(workspace, unit_id)
    gateway_commands = [start_role(workspace, "gateway", "--index", index) for index in (0, 1)]
    start_role(workspace, "worker", "--", *program)
    job = start_master(workspace, program, "first")
    job.wait_for_saved_count(unit_id)
    return job, hold_path, gateway_commands


def copy_output_directory(job, name):
    with job.pause_process("master"):
        # The supervisor goes on replacing its status files.
        ignore = shutil.ignore_patterns("*.tmp*")
        shutil.copytree(job.output_directory, job.output_directory.with_name(name), ignore=ignore)


def test_moved_master_fences_the_old_one(workspace, compile_program):
    program = [compile_program("programs/scheduling_probe.c"), UNIT_COUNT, 120, 4]
    first_job, hold_path, _ = start_job_with_held_unit(workspace, program, 5)
    copy_output_directory(first_job, "second")
    refused_job = start_master(workspace, program, "second")
    refused_job.wait_for_exit(2)
    assert "is a copy of" in refused_job.read_output()
    second_job = start_master(workspace, program, "second", "--adopt")
    first_job.wait_for_exit(3)
    assert "another master has taken over" in first_job.read_output()
    finish_job(second_job, hold_path)


@pytest.mark.parametrize("paused_index", [0, 1])
def test_master_with_an_old_log_does_not_displace_the_current_one(workspace, compile_program, paused_index):
    """The results pass through one gateway only, but each must refuse the master by itself."""
    program = [compile_program("programs/scheduling_probe.c"), UNIT_COUNT, 120, 4]
    last_hold_path = hold_unit(workspace, 10)
    first_job, hold_path, gateway_commands = start_job_with_held_unit(workspace, program, 5)
    copy_output_directory(first_job, "second")
    hold_path.unlink()
    first_job.wait_for_saved_count(10)
    wait_until(lambda: len(list(workspace.directory.glob("job/data/gateways/*/state"))) == 2)
    processes = psutil.Process(gateway_commands[paused_index].pid).children(recursive=True)
    for process in processes:
        process.suspend()
    second_job = start_master(workspace, program, "second", "--adopt")
    second_job.wait_for_exit(3)
    for process in processes:
        process.resume()
    assert "lacks results that were acknowledged" in second_job.read_output()
    finish_job(first_job, last_hold_path)


def test_rollback_of_the_last_second_is_reported(workspace, compile_program):
    """Every process dies before the gateways' periodic write of their state."""
    program = [compile_program("programs/scheduling_probe.c"), UNIT_COUNT, 120, 4]
    last_hold_path = hold_unit(workspace, 6)
    job, hold_path, _ = start_job_with_held_unit(workspace, program, 5)
    copy_output_directory(job, "backup")
    hold_path.unlink()
    job.wait_for_saved_count(6)
    directories = list(workspace.directory.glob("job/data/gateways/*"))

    def has_later_commit_point(directory):
        # Both files have a big-endian epoch and position.
        backup_point = (workspace.directory / "backup/log/commit").read_bytes()[12:28]
        return any(path.read_bytes()[8:24] > backup_point for path in directory.glob("commit"))

    wait_until(lambda: all(map(has_later_commit_point, directories)))
    workspace.kill_live_processes()
    for directory in directories:
        (directory / "state").unlink(missing_ok=True)
    shutil.rmtree(job.output_directory)
    (workspace.directory / "backup").rename(job.output_directory)
    last_hold_path.unlink()
    for index in (0, 1):
        start_role(workspace, "gateway", "--index", index)
    start_role(workspace, "worker", "--", *program)
    job = start_master(workspace, program, "first")
    job.wait_for_exit(3)
    assert "lacks results that were acknowledged" in job.read_output()
