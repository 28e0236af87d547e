"""Files that the arguments of an API program name (docs/revisions.md)."""

import contextlib

import psutil
import pytest
from harness import wait_until
from revision_support import HELD_UNIT, UNIT_COUNT, Probe, export_column

WARNING = "external changed while the job was running"
SHELL_COMMAND = f"exec ./model {UNIT_COUNT} 1 1 'external'"


class ProbeWithFile(Probe):
    """Names the file `external`, which each unit reads."""

    def __init__(self, workspace, file_argument="external"):
        super().__init__(workspace, "external")
        self.file_argument = file_argument

    def get_command(self):
        return [*super().get_command(), self.file_argument]


def append_line(workspace):
    with (workspace.directory / "external").open("a") as file:
        file.write("\nline")


@pytest.mark.parametrize("file_argument", ["external", "--settings=external"])
def test_resume_after_an_edit_needs_a_revision(workspace, file_argument):
    probe = ProbeWithFile(workspace, file_argument)
    probe.change(1)
    probe.run_half()
    probe.change(2)
    assert "file external (" in probe.run(expected_status=2).read_output()
    job = probe.run("--accept-changes")
    expected_values = [1] * HELD_UNIT + [2] * (UNIT_COUNT - HELD_UNIT)
    assert export_column(job, "external") == export_column(job, "revision") == expected_values
    probe.run()


def test_finished_job_is_refused_until_the_file_is_restored(workspace):
    probe = ProbeWithFile(workspace)
    probe.change(1)
    probe.run()
    append_line(workspace)
    probe.run(expected_status=2)
    probe.change(1)
    assert probe.run().get_status()["revision"] == 1


@pytest.mark.parametrize("has_contents", [False, True])
def test_file_that_changes_during_a_run_is_not_compared(workspace, has_contents):
    probe = ProbeWithFile(workspace)
    if has_contents:
        probe.change(1)
    job = probe.start_held()
    workspace.write_file("external", "1\nline")
    job.kill_process("master")
    for rank in (1, 2):
        job.kill_process("worker", rank=rank)
    probe.release()
    job.wait_for_exit()
    assert (WARNING in job.read_output()) == has_contents
    append_line(workspace)
    assert WARNING not in probe.run().read_output()


def kill_launch(workspace):
    for process in workspace.find_live_processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            process.suspend()
    workspace.kill_live_processes()


@pytest.mark.parametrize("has_contents", [False, True])
def test_file_that_a_killed_launch_has_written_is_not_compared(workspace, has_contents):
    probe = ProbeWithFile(workspace)
    if has_contents:
        probe.change(1)
    job = probe.start_held()
    append_line(workspace)
    if has_contents:
        wait_until(lambda: WARNING in job.read_output())
    kill_launch(workspace)
    probe.release()
    probe.run()


def test_older_file_that_replaces_the_input_of_a_killed_launch_is_refused(workspace):
    probe = ProbeWithFile(workspace)
    older_path = workspace.write_file("older", "2")
    probe.change(1)
    probe.start_held()
    kill_launch(workspace)
    probe.release()
    older_path.rename(workspace.directory / "external")
    assert "file external (" in probe.run(expected_status=2).read_output()


@pytest.mark.parametrize("command", [["./wrapper"], ["sh", "wrapper"], ["sh", "-c", SHELL_COMMAND]])
def test_file_that_a_shell_command_names_is_compared(workspace, command):
    probe = ProbeWithFile(workspace)
    probe.get_command = lambda: command
    workspace.write_file("wrapper", f"#!/bin/sh\n{SHELL_COMMAND}\n", 0o755)
    probe.change(1)
    probe.run()
    probe.change(2)
    assert "file external (" in probe.run(expected_status=2).read_output()
