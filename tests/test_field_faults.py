"""Faults that users of other systems have reported, and no other file tests (docs/internals/testing.md)."""

import collections
import contextlib
import json
import os
import signal
import time
from pathlib import Path

import psutil
import pytest
from harness import wait_until
from launcher_support import wait_for_workers
from test_manual_start import create_job_directory, start_master, start_role
from test_scheduling_faults import LINK, finish_job, read_starts


@pytest.fixture
def probe(compile_program):
    return compile_program("programs/scheduling_probe.c")


def write_remote_configuration(workspace, home_count, away_count, link=LINK, **settings):
    sites = [{"name": "home", "workers": home_count}, {"name": "away", "workers": away_count}]
    links = [{"sites": ["home", "away"], "emulate": link}]
    return workspace.write_configuration(sites, links, reissue_timeout="2s", **settings)


def run_testbed(job, command, *options):
    return job.workspace.run_metacomm("testbed", command, job.output_directory, *options).stdout


def count_executions(workspace):
    return collections.Counter(start.unit for start in read_starts(workspace))


def test_backlog_causes_no_death_and_does_not_delay_a_reissue(workspace, probe):
    # Eleven results of 800 KB take the link for four timeouts.
    configuration = write_remote_configuration(workspace, 0, 12, LINK | {"bandwidth": "9Mbit/s"})
    marker = workspace.write_file("hold-0", "")
    job = workspace.start_job(probe, 12, 0, 100_000, configuration=configuration)
    wait_until(lambda: len(count_executions(workspace)) == 12)
    run_testbed(job, "shape", "away", "--bandwidth", "500kbit/s")
    job.kill_process("worker", rank=read_starts(workspace, unit=0)[0].rank)
    wait_until(lambda: len(read_starts(workspace, unit=0)) >= 2)
    assert job.get_status()["saved_count"] < 11
    marker.unlink()
    run_testbed(job, "shape", "away")
    assert finish_job(job, 12)["worker_death_count"] == 1
    assert [unit for unit, count in count_executions(workspace).items() if count > 1] == [0]


def test_spinning_worker_lives_and_frozen_worker_is_named(workspace, probe):
    one_core = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))]
    sites = [{"name": "home", "workers": 1, "command_prefix": one_core}]
    configuration = workspace.write_configuration(sites, reissue_timeout="2s")
    marker = workspace.write_file("spin-0", "")
    job = workspace.start_job(probe, 3, 0, 1, configuration=configuration)
    wait_until(lambda: read_starts(workspace, unit=0))
    time.sleep(6)
    assert job.get_status()["worker_death_count"] == 0
    with job.pause_process("worker"):
        job.wait_for_status(lambda status: status["worker_death_count"] == 1)
    marker.unlink()
    finish_job(job, 3)
    assert "reissue_timeout (2 s)" in (job.output_directory / "logs/home.log").read_text()


@pytest.mark.parametrize("order", ["before", "with", "after"])
def test_worker_that_was_declared_dead_delivers_its_result(workspace, probe, order):
    configuration = workspace.write_configuration([{"name": "home", "workers": 3}], reissue_timeout="2s")
    markers = [workspace.write_file(f"hold-{unit}", "") for unit in (0, 1)]
    job = workspace.start_job(probe, 2, 0, 1, configuration=configuration)
    wait_until(lambda: len(count_executions(workspace)) == 2)
    with contextlib.ExitStack() as second_pause:
        with job.pause_process("worker", rank=read_starts(workspace, unit=0)[0].rank):
            second_start = wait_until(lambda: read_starts(workspace, unit=0)[1:])[0]
            job.wait_for_status(lambda status: status["worker_death_count"] == 1)
            if order == "before":
                second_pause.enter_context(job.pause_process("worker", rank=second_start.rank))
            if order == "after":
                markers[0].unlink()
                job.wait_for_saved_count(1)
        markers[0].unlink(missing_ok=True)
        job.wait_for_saved_count(1)
    job.wait_for_status(lambda status: status["duplicate_count"] >= 1)
    markers[1].unlink()
    finish_job(job, 2)


def test_slow_transfer_resumes_after_a_reset(workspace, probe):
    result_size = 4_000_000
    configuration = write_remote_configuration(workspace, 0, 1, LINK | {"bandwidth": "5Mbit/s"})
    job = workspace.start_job(probe, 1, 0, result_size // 8, configuration=configuration)

    def get_transferred_size(text):
        return max(link["payload_bytes"] for link in json.loads(text)["links"])

    wait_until(lambda: read_starts(workspace))
    wait_until(lambda: get_transferred_size(run_testbed(job, "status")) > 0.7 * result_size)
    run_testbed(job, "reset", "away")
    finish_job(job, 1)
    assert len(read_starts(workspace)) == 1
    assert (
        get_transferred_size((job.output_directory / "testbed/status.json").read_text()) < 1.3 * result_size
    )


def test_results_of_a_long_cut_are_accepted_or_counted_as_duplicates(workspace, probe):
    configuration = write_remote_configuration(workspace, 1, 3, site_autonomy="10s")
    marker = workspace.write_file("hold-399", "")
    # The only worker at home would stay at unit 399 if it got there before those of away. So the remaining
    # units must fit into the lease of away, which is 10 s of its work.
    home_marker = workspace.write_file("hold-home", "")
    unit_markers = [workspace.write_file(f"hold-{unit}", "") for unit in range(200, 399)]
    job = workspace.start_job(probe, 400, 40, 10, configuration=configuration)
    job.wait_for_status(lambda status: any(site.get("saved_count", 0) > 120 for site in status["sites"][1:]))
    run_testbed(job, "cut", "away")
    for unit_marker in unit_markers:
        unit_marker.unlink()
    job.wait_for_status(lambda status: status["sites"][1]["state"] == "unreachable")
    home_marker.unlink()
    wait_until(lambda: sum(count > 1 for count in count_executions(workspace).values()) > 5)
    run_testbed(job, "heal", "away")

    def is_every_result_counted(status):
        finished_count = len(read_starts(workspace)) - len(read_starts(workspace, unit=399))
        return status["saved_count"] == 399 and 399 + status["duplicate_count"] == finished_count

    assert job.wait_for_status(is_every_result_counted)["duplicate_count"] > 5
    marker.unlink()
    assert finish_job(job, 400)["worker_death_count"] == 0


def test_site_with_a_trickling_link_does_not_stall_the_others(workspace, probe):
    configuration = write_remote_configuration(workspace, 2, 2)
    job = workspace.start_job(probe, 200, 40, 10_000, configuration=configuration)
    wait_until(lambda: read_starts(workspace, site="away"))
    # One result now takes 80 s, so the job ends only if the other site takes over.
    run_testbed(job, "shape", "away", "--bandwidth", "8kbit/s")
    assert finish_job(job, 200)["worker_death_count"] == 0


def test_workers_keep_computing_while_the_master_is_down(workspace, probe):
    job = workspace.start_job(probe, 400, 40, 10, configuration=write_remote_configuration(workspace, 0, 2))
    status = job.wait_for_saved_count(30)
    worker_pids = {entry["pid"] for entry in job.find_processes("worker")}
    agent = psutil.Process(next(entry["pid"] for entry in status["agents"] if entry["site"] == "home"))
    agent.suspend()
    job.kill_process("master")
    start_count = len(read_starts(workspace))
    wait_until(lambda: len(read_starts(workspace)) > start_count + 200)
    agent.resume()
    job.wait_for_saved_count(start_count + 200)
    assert {entry["pid"] for entry in job.find_processes("worker")} <= worker_pids
    assert finish_job(job, 400)["worker_death_count"] == 0
    assert len(read_starts(workspace)) == 400


def test_paused_master_is_fenced_by_its_successor(workspace, probe):
    program = [probe, 600, 10, 4]
    create_job_directory(workspace, [{"name": "home", "address": "127.0.0.1", "workers": 2}], log_replicas=2)
    marker = workspace.write_file("hold-0", "")
    for role in ("gateway", "replica"):
        for index in (0, 1):
            start_role(workspace, role, "--index", index)
    start_role(workspace, "worker", "--count", 2, "--first-rank", 1, "--", *program)
    first_job = start_master(workspace, program, "first")
    first_job.wait_for_saved_count(30)
    # These links let commands find the replicas under the path of the first directory.
    registry = Path(f"/tmp/metacomm-holders-{os.geteuid()}")
    wait_until(
        lambda: any(link.resolve().is_relative_to(workspace.directory) for link in registry.glob("*/*"))
    )
    with first_job.pause_process("master"):
        second_job = start_master(workspace, program, "second")
        saved_count = second_job.wait_for_saved_count(first_job.get_status()["saved_count"] + 100)[
            "saved_count"
        ]
    first_job.wait_for_exit(3)
    assert "another master has taken over" in first_job.read_output()
    assert first_job.get_status()["saved_count"] < saved_count
    marker.unlink()
    finish_job(second_job, 600)


def test_six_ended_allocations_fail_no_unit(workspace, probe):
    configuration = write_remote_configuration(workspace, 0, 2, max_attempts=1)
    markers = [workspace.write_file(f"hold-{unit}", "") for unit in (0, 1)]
    job = workspace.start_job(probe, 20, 0, 1, configuration=configuration)
    for _ in range(6):
        start_count = len(read_starts(workspace))
        wait_for_workers(job, 2)
        entries = job.find_processes("worker", site="away") + job.find_processes("gateway", site="away")
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            for entry in entries:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(entry["pid"], signal_number)
            time.sleep(0.1)
        wait_until(lambda start_count=start_count: read_starts(workspace)[start_count:])
    for marker in markers:
        marker.unlink()
    assert finish_job(job, 20)["failed_count"] == 0


def test_site_that_loses_all_gateways_in_a_cut_continues_after_the_heal(workspace, probe):
    job = workspace.start_job(probe, 300, 40, 10, configuration=write_remote_configuration(workspace, 0, 2))
    job.wait_for_saved_count(20)
    run_testbed(job, "cut", "away")
    with job.pause_process("gateway", 1, site="away") as second:
        job.kill_process("gateway", 0, site="away")
        os.kill(second["pid"], signal.SIGKILL)
    time.sleep(3)
    run_testbed(job, "heal", "away")
    assert finish_job(job, 300)["worker_death_count"] == 0
