"""Hangs, broken workers and outages on real processes. tests/scheduling/ bounds their cost."""

import collections
import socket

import pytest
from harness import wait_until
from history.ensemble_checks import ENSEMBLE_CHECKS
from history.scenarios import run_ensemble_scenario
from test_history import DURATION, assert_no_violations
from test_scheduling_faults import LINK, finish_job, read_starts


@pytest.fixture
def probe(compile_program):
    return compile_program("programs/scheduling_probe.c")


def test_site_whose_workers_hang_does_not_block_the_job(workspace, probe):
    workspace.write_file("hold-arm", "")
    workspace.write_file("hold-0", "")
    job = workspace.start_job(
        probe, 300, 20, 1, configuration=workspace.write_three_site_configuration(2, LINK)
    )
    wait_until(lambda: read_starts(workspace, site="arm"))
    (workspace.directory / "hold-0").unlink()
    finish_job(job, 300)
    assert "arm" not in {row["site"] for row in job.export_rows("--provenance")}


def test_broken_worker_is_quarantined_restarted_and_released(workspace, probe):
    marker = workspace.write_file("broken-2", "")
    job = workspace.start_job(probe, 100_000, 20, 1, options=["--workers", 3])
    [worker] = job.wait_for_status(lambda status: status["quarantined_workers"])["quarantined_workers"]
    assert worker == {
        "rank": 2,
        "site": "local",
        "host": socket.gethostname(),
        "reason": "the marker says so",
    }
    assert "rank 2 on host" in workspace.run_metacomm("status", "output").stdout
    pid = wait_until(lambda: job.find_processes("worker", rank=2))[0]["pid"]
    wait_until(lambda: [entry for entry in job.find_processes("worker", rank=2) if entry["pid"] != pid])
    marker.unlink()
    status = job.wait_for_status(lambda status: not status["quarantined_workers"])
    assert (status["state"], status["failed_count"], status["worker_death_count"]) == ("running", 0, 0)


def test_outage_at_every_site_stalls_the_job_and_fails_nothing(workspace, probe):
    job = workspace.start_job(probe, 1500, 20, 1, configuration=workspace.write_three_site_configuration(2))
    job.wait_for_saved_count(30)
    markers = [workspace.write_file(f"broken-{site}", "") for site in ("x86", "legacy", "arm")]
    status = job.wait_for_status(lambda status: status["state"] == "stalled")
    assert status["message"] == "units fail on every worker: the marker says so"
    job.kill_process("master")
    job.wait_for_status(
        lambda new: new["incarnation"] != status["incarnation"] and "every worker" in new["message"]
    )
    for marker in markers:
        marker.unlink()
    finish_job(job, 1500)


def test_broken_worker_fails_nothing_with_a_single_attempt(workspace, probe):
    workspace.write_file("broken-2", "")
    configuration = workspace.write_configuration([{"name": "home", "workers": 3}], max_attempts=1)
    finish_job(workspace.start_job(probe, 200, 20, 1, configuration=configuration), 200)


def test_outage_does_not_fail_the_last_unit(workspace, probe):
    hold_marker = workspace.write_file("hold-4", "")
    job = workspace.start_job(probe, 6, 0, 1, options=["--workers", 1])
    wait_until(lambda: read_starts(workspace, unit=4))
    broken_marker = workspace.write_file("broken-local", "")
    hold_marker.unlink()
    assert job.wait_for_status(lambda status: status["state"] == "stalled")["failed_count"] == 0
    broken_marker.unlink()
    finish_job(job, 6)


def test_retry_in_which_nothing_succeeds_ends_with_the_failures(workspace, probe):
    for unit in range(10, 30):
        workspace.write_file(f"crash-{unit}", "")
    options = ["--workers", 3]
    workspace.run_job(probe, 30, 0, 1, options=options, expected_status=1)
    workspace.run_metacomm("retry", "output")
    workspace.write_file("broken-local", "")
    job = workspace.run_job(probe, 30, 0, 1, options=options, expected_status=1)
    assert job.get_status()["failed_count"] == 20


@pytest.mark.exclusive
def test_run_in_which_nothing_succeeds_ends_with_the_failures(workspace, probe):
    workspace.write_file("broken-local", "")
    job = workspace.run_job(probe, 500, 0, 1, options=["--workers", 3], expected_status=1)
    assert job.get_status()["failed_count"] == 500


@pytest.mark.parametrize("has_option", [False, True])
def test_unit_timeout_ends_each_attempt_and_counts_it_as_failed(workspace, probe, has_option):
    workspace.write_file("spin-3", "")
    sites = [{"name": "home", "workers": 1}]
    configuration = workspace.write_configuration(sites, unit_timeout="1h" if has_option else "1s")
    options = ["--unit-timeout", "1s"] if has_option else []
    job = workspace.run_job(probe, 8, 0, 1, configuration=configuration, options=options, expected_status=1)
    [row] = job.export_rows("--status", "failed")
    assert (row["unit_id"], row["error"]) == ("3", "the attempt exceeded unit_timeout (1 s)")
    assert len(read_starts(workspace, unit=3)) == 3
    assert job.get_status()["worker_death_count"] == 0


def test_status_lists_running_units_oldest_first(workspace, probe):
    markers = [workspace.write_file(f"hold-{unit}", "") for unit in (0, 30)]
    job = workspace.start_job(probe, 40, 30, 1, options=["--workers", 2])
    status = job.wait_for_status(
        lambda status: [unit["unit_id"] for unit in status["running_units"]] == [0, 30]
    )
    oldest, newest = status["running_units"]
    assert (oldest["site"], oldest["host"]) == ("local", socket.gethostname())
    assert oldest["age_seconds"] > newest["age_seconds"] > 0
    lines = workspace.run_metacomm("status", job.output_directory, "--running").stdout.splitlines()
    assert [line.split()[:3] for line in lines[1:]] == [
        [unit, "local", oldest["host"]] for unit in ("0", "30")
    ]
    for marker in markers:
        marker.unlink()
    assert finish_job(job, 40)["running_units"] == []


@pytest.mark.parametrize("clock_offset_seconds", [0, -3600, 3600])
def test_cancel_with_drain_saves_the_running_units(workspace, probe, clock_offset_seconds):
    flags = ["-shared", "-fPIC", f"-DOFFSET_SECONDS={clock_offset_seconds}"]
    environment = {
        "LD_PRELOAD": str(workspace.compile_program("programs/clock_offset.c", *flags, compiler="cc"))
    }
    markers = [workspace.write_file(f"hold-{unit}", "") for unit in (0, 1)]
    job = workspace.start_job(probe, 20, 200, 1, options=["--workers", 2])
    wait_until(lambda: len(read_starts(workspace)) == 2)
    cancel = workspace.start_command("metacomm", "cancel", "--drain", "output", environment=environment)
    paused_status = job.wait_for_status(lambda status: status["state"] == "paused")
    job.wait_for_status(lambda status: status["updated_at"] > paused_status["updated_at"] + 2)
    assert cancel.poll() is None
    for marker in markers:
        marker.unlink()
    assert cancel.wait(60) == 0
    job.wait_for_exit(3)
    assert (job.get_status()["state"], job.get_status()["saved_count"]) == ("cancelled", 2)
    finish_job(workspace.start_job(probe, 20, 200, 1, options=["--workers", 2]), 20)
    assert max(collections.Counter(start.unit for start in read_starts(workspace)).values()) == 1


def test_resumed_site_starts_nothing_before_it_hears_the_master(workspace, probe):
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 0}, {"name": "far", "workers": 2}]
    )
    script = '#!/bin/sh\nif [ $METACOMM_RANK = 0 ] && [ -e is_late ]; then sleep 6; fi\nexec "$@"\n'
    command = [workspace.write_file("start.sh", script, 0o755), probe, 1000, 200, 1]
    job = workspace.start_job(*command, configuration=configuration)
    job.wait_for_saved_count(60)  # The inputs are spooled by then.
    workspace.run_metacomm("cancel", "output")
    job.wait_for_exit(3)
    workspace.run_metacomm("pause", "output")
    start_count = len(read_starts(workspace))
    workspace.write_file("is_late", "")
    job = workspace.start_job(*command, configuration=configuration)
    job.wait_for_status(
        lambda status: status["state"] == "paused" and status["sites"][1]["worker_count"] == 2
    )
    assert len(read_starts(workspace)) == start_count


# Their pauses combine into a dispatcher with an old mirror, and into a silent site.
@pytest.mark.parametrize("seed", [515, 520])
def test_pauses_cost_almost_no_execution(workspace, compile_program, seed):
    client = compile_program("history/ensemble_client.c")
    assert_no_violations(run_ensemble_scenario(workspace, client, seed, DURATION), ENSEMBLE_CHECKS)
