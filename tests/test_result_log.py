"""Disk faults of the master and the replicas in real jobs."""

import os
import re
import shutil
from pathlib import Path

import pytest
from harness import wait_until

UNIT_COUNT = 200
WORD_COUNT = 500


class ProbeRun:
    """A job of scheduling_probe.c, whose master checks every result that it replays or receives."""

    def __init__(self, workspace, program):
        self.workspace = workspace
        self.command = [program, UNIT_COUNT, 0, WORD_COUNT]
        self.output_directory = workspace.directory / "output"

    def start_job(self, replica_count):
        sites = [{"name": "x86", "workers": 3}]
        configuration = self.workspace.write_configuration(sites, log_replicas=replica_count)
        return self.workspace.start_job(
            *self.command, configuration=configuration, output=self.output_directory.name
        )

    def finish_job(self, replica_count):
        job = self.start_job(replica_count)
        job.wait_for_exit()
        job.verify_results()
        return job

    def start_and_hold_last_unit(self, replica_count):
        self.workspace.write_file(f"hold-{UNIT_COUNT - 1}", "")
        job = self.start_job(replica_count)
        job.wait_for_saved_count(UNIT_COUNT // 2)
        return job

    def release_last_unit(self):
        (self.workspace.directory / f"hold-{UNIT_COUNT - 1}").unlink()

    def count_executions(self):
        return len((self.workspace.directory / "starts").read_text().splitlines())

    def zero_block(self):
        """Zeroes 8 KiB in the middle of the master's log."""
        with (self.output_directory / "log/0000000000000000.log").open("r+b") as file:
            file.seek(UNIT_COUNT * WORD_COUNT * 8 // 2)
            file.write(bytes(8192))


@pytest.fixture
def probe(workspace, compile_program):
    return ProbeRun(workspace, compile_program("programs/scheduling_probe.c"))


def test_damage_is_repaired_from_replica(probe):
    job = probe.finish_job(2)
    execution_count = probe.count_executions()
    probe.zero_block()
    report = job.verify_results(expected_status=1).stdout
    assert "0000000000000000.log at offset" in report
    assert re.search(r"missing: \d+ \(unit ids \d", report)
    assert "affecting unit ids" in report
    probe.finish_job(2)
    assert probe.count_executions() == execution_count


def test_damage_without_replica_needs_explicit_recovery(probe, workspace):
    probe.finish_job(0)
    execution_count = probe.count_executions()
    probe.zero_block()
    job = probe.start_job(0)
    job.wait_for_exit(3)
    assert "affecting unit ids" in job.read_output()
    assert probe.count_executions() == execution_count
    workspace.run_metacomm("recover", probe.output_directory)
    probe.finish_job(0)
    assert 0 < probe.count_executions() - execution_count < UNIT_COUNT


def test_master_with_empty_disk_catches_up(probe):
    probe.finish_job(2)
    execution_count = probe.count_executions()
    shutil.rmtree(probe.output_directory / "log")
    probe.finish_job(2)
    assert probe.count_executions() == execution_count


def test_replica_with_empty_disk_catches_up_during_run(probe, workspace):
    job = probe.start_and_hold_last_unit(2)
    with job.pause_process("replica") as replica:
        directory = Path(replica["data_directory"])
        shutil.rmtree(directory)
        job.kill_process("replica")
    wait_until((directory / "0000000000000000.log").exists, description="the replica's catch-up")
    job.wait_for_status(lambda _: len(job.find_processes("replica")) == 2)
    with job.pause_process("replica", index=1):
        probe.release_last_unit()
        job.wait_for_saved_count(UNIT_COUNT)
    job.wait_for_exit()
    workspace.run_metacomm("verify", directory)


def test_replica_that_is_damaged_during_the_run_is_repaired(probe, workspace):
    job = probe.start_and_hold_last_unit(2)
    directories = [Path(replica["data_directory"]) for replica in job.find_processes("replica")]
    for index, directory in enumerate(directories):
        # A segment's file is longer than its records.
        with (directory / "0000000000000000.log").open("r+b") as file:
            wait_until(lambda: any(os.pread(file.fileno(), 64, 200_000)), description="the replica's records")
            file.seek(50_000 * (index + 1))
            file.write(bytes(64))
    probe.release_last_unit()
    job.wait_for_exit()
    assert len(directories) == 2
    for directory in directories:
        workspace.run_metacomm("verify", directory)


def test_master_restarts_while_one_replica_is_paused(probe):
    job = probe.start_and_hold_last_unit(2)
    with job.pause_process("replica"):
        job.kill_process("master")
        probe.release_last_unit()
        job.wait_for_saved_count(UNIT_COUNT)
    job.wait_for_exit()
    job.verify_results()


def test_copied_directory_resumes_with_other_replica_count(probe, workspace):
    probe.finish_job(2)
    execution_count = probe.count_executions()
    workspace.run_command("cp", "-r", "output", "copy")
    probe.output_directory = workspace.directory / "copy"
    shutil.rmtree(workspace.directory / "output")
    for replica_count in (0, 2):
        probe.finish_job(replica_count)
    assert probe.count_executions() == execution_count


def test_verify_refuses_directory_without_log(workspace):
    completed = workspace.run_metacomm("verify", workspace.directory, expected_status=2)
    assert "has no result log" in completed.stderr
