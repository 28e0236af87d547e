"""`metacomm status` tells the truth through faults, and `notify` reports them."""

import collections
import os
import re
import shutil
import signal
import threading

import pytest
from harness import wait_until
from launcher_support import finish_job, hold_unit, wait_for_restart, wait_for_workers
from notify_support import get_notify_command, read_events, wait_for_event


@pytest.fixture(scope="module")
def probe(compile_program):
    return compile_program("programs/scheduling_probe.c")


def get_site(status, name):
    return next(site for site in status["sites"] if site["name"] == name)


def test_stopped_master_stalls_the_job_until_it_resumes(workspace, probe):
    configuration = workspace.write_three_site_configuration(notify=get_notify_command(workspace))
    hold_path = hold_unit(workspace)
    job = workspace.start_job(probe, 600, 20, 1, configuration=configuration)
    job.wait_for_saved_count(20)
    with job.pause_process("master") as master:
        status = job.wait_for_status(lambda status: status["state"] == "stalled")
        assert f"the master on host {master['host']} has not reported" in status["message"]
        assert (status["rate"], status["eta_seconds"], status["is_current"]) == (0, None, False)
        assert "the master on host" in wait_for_event(workspace, "stalled")["message"]
    job.wait_for_status(lambda status: status["state"] == "running")
    finish_job(job, hold_path)

    status = job.get_status()
    assert status["ended_at"] > status["started_at"] + 10
    assert [site["backlog_bytes"] for site in status["sites"]] == [0, 0, 0]
    final_event = read_events(workspace)[-1]
    assert final_event["event"] == "complete"
    assert "saved 600 of 600" in final_event["message"]
    assert final_event["output_directory"] == str(job.output_directory)
    assert final_event["time"] > status["started_at"]


def test_cut_site_stays_unreachable_through_a_master_restart(workspace, probe):
    configuration = workspace.write_three_site_configuration(
        emulate={"delay": "5ms"}, notify=get_notify_command(workspace)
    )
    hold_path = hold_unit(workspace)
    job = workspace.start_job(probe, 300, 20, 1, configuration=configuration)
    wait_for_workers(job, 6)
    workspace.run_metacomm("testbed", "cut", job.output_directory, "legacy")
    assert wait_for_event(workspace, "site_unreachable")["site"] == "legacy"
    contact_time = get_site(job.get_status(), "legacy")["last_contact_at"]

    master = wait_for_restart(job, job.kill_process("master"))
    status = job.wait_for_status(lambda status: status["incarnation"] == master["incarnation"])
    site = get_site(status, "legacy")
    assert (site["state"], site["worker_count"]) == ("unreachable", 2)
    assert site["last_contact_at"] == pytest.approx(contact_time, abs=1)

    workspace.run_metacomm("testbed", "heal", job.output_directory, "legacy")
    wait_for_event(workspace, "site_connected")
    finish_job(job, hold_path)
    names = [event["event"] for event in read_events(workspace) if event["event"] != "stalled"]
    assert names == ["site_unreachable", "site_connected", "complete"]


def test_site_counts_are_those_of_the_log_after_kills_and_a_lost_status_file(workspace, probe):
    hold_path = hold_unit(workspace)
    configuration = workspace.write_three_site_configuration()
    job = workspace.start_job(probe, 1500, 10, 1, configuration=configuration)
    for saved_count in (200, 600):
        job.wait_for_saved_count(saved_count)
        with job.pause_process("master"):
            for path in job.output_directory.glob("master_status*.json"):
                path.unlink()
            job.kill_process("master")
    finish_job(job, hold_path)
    exported_counts = collections.Counter(row["site"] for row in job.export_rows("--provenance"))
    assert {site["name"]: site["saved_count"] for site in job.get_status()["sites"]} == exported_counts


def test_workers_that_die_with_their_agent_are_counted(workspace, probe):
    hold_path = hold_unit(workspace)
    job = workspace.start_job(probe, 100, 20, 1, configuration=workspace.write_three_site_configuration())
    agent = next(agent for agent in wait_for_workers(job, 6)["agents"] if agent["site"] == "arm")
    os.kill(agent["pid"], signal.SIGKILL)
    job.wait_for_status(lambda status: status["worker_death_count"] >= 2)
    wait_for_workers(job, 6)
    finish_job(job, hold_path)
    assert job.get_status()["worker_death_count"] == 2


def test_failed_run_is_notified_but_not_a_cancelled_one(workspace, probe):
    configuration = workspace.write_three_site_configuration(
        worker_count=1, notify=get_notify_command(workspace)
    )
    hold_path = hold_unit(workspace)
    job = workspace.start_job(probe, 10, 0, 1, configuration=configuration)
    wait_for_workers(job, 3)
    workspace.run_metacomm("cancel", job.output_directory)
    job.wait_for_exit(3)
    assert read_events(workspace) == []

    hold_path.unlink()
    workspace.write_file("crash-0", "")
    workspace.run_job(probe, 10, 0, 1, configuration=configuration, expected_status=1)
    (event,) = read_events(workspace)
    assert event["event"] == "failed"
    assert "1 failed" in event["message"]


@pytest.mark.parametrize(
    ("command", "cause"), [("false", "exited with status 1"), ("./missing", "cannot execute")]
)
def test_failing_notify_command_is_reported_and_does_not_fail_the_job(workspace, probe, command, cause):
    configuration = workspace.write_three_site_configuration(worker_count=1, notify=[command])
    output = workspace.run_job(probe, 10, 0, 1, configuration=configuration).read_output()
    assert "the notify command for event complete failed" in output
    assert cause in output


@pytest.mark.parametrize("is_counted_before", [False, True])
def test_death_is_counted_once_across_a_change_of_dispatcher(workspace, probe, is_counted_before):
    hold_path = hold_unit(workspace)
    configuration = workspace.write_configuration([{"name": "x86", "workers": 3}], reissue_timeout="3s")
    job = workspace.start_job(probe, 50, 1, 1, configuration=configuration)
    wait_for_workers(job, 3)
    job.wait_for_saved_count(49)
    if is_counted_before:
        job.kill_process("worker")
        job.wait_for_status(lambda status: status["worker_death_count"] == 1)
    log_path = job.output_directory / "logs/x86.log"
    index, term = re.findall(r"gateway (\d) is the site's dispatcher in term (\d+)", log_path.read_text())[-1]
    with job.pause_process("gateway", int(index)):
        job.kill_process("worker", 1)
        wait_until(lambda: f"dispatcher in term {int(term) + 1}" in log_path.read_text())
        job.wait_for_status(lambda status: status["worker_death_count"] > is_counted_before)
    finish_job(job, hold_path)
    assert job.get_status()["worker_death_count"] == 1 + is_counted_before


def test_death_is_counted_once_across_a_restart_of_all_gateways(workspace, probe):
    hold_path = hold_unit(workspace)
    configuration = workspace.write_configuration([{"name": "x86", "workers": 3, "gateways": 1}])
    job = workspace.start_job(probe, 50, 1, 1, configuration=configuration)
    wait_for_workers(job, 3)
    job.kill_process("worker")
    job.wait_for_status(lambda status: status["worker_death_count"] == 1)
    wait_for_restart(job, job.kill_process("gateway"))
    # The agent repeats its first notice before it sends the second.
    job.kill_process("worker", 1)
    job.wait_for_status(lambda status: status["worker_death_count"] > 1)
    finish_job(job, hold_path)
    assert job.get_status()["worker_death_count"] == 2


def test_status_answers_while_a_replica_removes_its_link(workspace, probe):
    job = workspace.start_job(probe, 5, 1, 1)
    job.wait_for_exit()
    replica_directory = workspace.directory / "replica"
    replica_directory.mkdir()
    shutil.copy(job.output_directory / "run_id.json", replica_directory)
    link = job.output_directory / "holders" / "0"
    link.parent.mkdir()
    is_done = threading.Event()

    def toggle_link():
        while not is_done.is_set():
            link.symlink_to(replica_directory)
            link.unlink()

    threading.Thread(target=toggle_link, daemon=True).start()
    try:
        for _ in range(100):
            workspace.run_metacomm("status", job.output_directory)
    finally:
        is_done.set()


def test_eta_waits_for_more_than_the_first_results(workspace, probe):
    def has_eta(status):
        assert status["eta_seconds"] is None or status["saved_count"] >= 16
        return status["eta_seconds"] is not None

    workspace.start_job(probe, 30_000, 250, 1, options=["--workers", 1]).wait_for_status(has_eta)


def test_health_checks_after_failures_are_no_duplicates(workspace):
    """One worker gets no copies, so it repeats a saved unit only as its canary."""
    workspace.write_file("members.csv", "x\n" + "".join(f"{index}\n" for index in range(40)))
    options = ["--table", "members.csv", "--workers", 1]
    command = "[ {x} -lt 3 -o {x} -ge 35 ] && sleep 0.4"
    job = workspace.run_job("sh", "-c", command, options=options, expected_status=1)
    status = job.get_status()
    assert (status["failed_count"], status["duplicate_count"]) == (32, 0)
