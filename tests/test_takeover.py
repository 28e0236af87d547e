"""The job outlives the host of its master."""

import os
import shutil
import signal
import time

import pytest
from cluster_services import SlurmCluster, SshServer
from harness import wait_until
from launcher_support import assign_ports, hold_unit
from notify_support import get_notify_command, read_events, wait_for_event
from simulated_hosts import HOSTS, ORIGIN, SimulatedHosts, count_starts
from table_support import format_numbered_table

UNIT_COUNT = 400
LAUNCHERS = ["ssh", "manual"]


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), UNIT_COUNT, 20, 4]


def start_held_job(workspace, launcher, program, **options):
    """Returns the hosts, and a file that keeps the job from ending, once takeover is available."""
    hold_path = hold_unit(workspace)
    hosts = SimulatedHosts(workspace, launcher, program, **options)
    hosts.start()
    assert hosts.wait_for_takeover_availability(ORIGIN) == ORIGIN
    return hosts, hold_path


def find_survivor(*lost_hosts):
    return next(host for host in reversed(HOSTS) if host not in lost_hosts)


def wait_for_end(hosts, host):
    hosts.wait_for_status(host, lambda status: (status["state"], status["exit_status"]) == ("complete", 0))
    wait_until(lambda: not hosts.workspace.find_live_processes(), description="the exit of all processes")
    job = hosts.get_job(host)
    if hosts.launcher == "manual" and host != ORIGIN:
        # The replica has no ssh, and so can ask only an origin whose directory it sees.
        if not hosts.get_job(ORIGIN).output_directory.exists():
            assert "--allow-outdated" in job.verify_results(expected_status=1).stderr
        hosts.workspace.run_metacomm("verify", job.output_directory, "--allow-outdated")
    else:
        job.verify_results()


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_job_survives_the_loss_of_two_masters_with_their_disks(workspace, program, launcher):
    hosts, hold_path = start_held_job(workspace, launcher, program, notify=get_notify_command(workspace))
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] > 0)
    saved_units = {
        int(row["unit_id"]) for row in hosts.get_job(ORIGIN).export_rows() if row["status"] == "saved"
    }
    start_counts = count_starts(workspace)

    hosts.kill_host(ORIGIN, loses_disk=True)
    second_host = hosts.wait_for_takeover_availability(find_survivor(), [ORIGIN])
    assert f"to host {second_host}" in wait_for_event(workspace, "master_moved")["message"]
    hosts.kill_host(second_host, loses_disk=True)
    survivor = find_survivor(second_host)
    hosts.wait_for_status(survivor, lambda status: status["master_host"] not in (ORIGIN, second_host))
    hold_path.unlink()
    wait_for_end(hosts, survivor)
    options = ["--allow-outdated"] if launcher == "manual" else []
    assert len(hosts.get_job(survivor).export_rows(*options)) == UNIT_COUNT
    assert [count_starts(workspace)[unit] for unit in saved_units] == [
        start_counts[unit] for unit in saved_units
    ]
    assert not hosts.get_disk(ORIGIN).joinpath("output").exists()
    names = [event["event"] for event in read_events(workspace) if event["event"] != "stalled"]
    assert names == ["master_moved", "master_moved", "complete"]


def test_move_is_notified_if_no_status_of_the_origin_was_mirrored(workspace, program):
    hosts, _ = start_held_job(workspace, "manual", program, notify=get_notify_command(workspace))
    hosts.kill_host(ORIGIN, loses_disk=True)
    for path in list(workspace.directory.glob("hosts/*/output/holders/*/*_status.json")):
        path.unlink()
    assert f"from host {ORIGIN} to" in wait_for_event(workspace, "master_moved")["message"]


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_frozen_host_follows_and_gets_the_results(workspace, program, launcher):
    hosts, hold_path = start_held_job(workspace, launcher, program)
    workers = hosts.get_job(ORIGIN).find_processes("worker")
    hosts.freeze_host(ORIGIN)
    master_host = hosts.wait_for_takeover_availability(find_survivor(), [ORIGIN])
    hosts.thaw_host(ORIGIN)
    assert hosts.wait_for_following_origin(ORIGIN) == master_host
    live_pids = {process.pid for process in workspace.find_live_processes()}
    assert {worker["pid"] for worker in workers} <= live_pids
    hold_path.unlink()
    job = hosts.get_job(ORIGIN)
    job.wait_for_exit()
    assert f"handled {UNIT_COUNT} units" in job.read_output()
    wait_for_end(hosts, ORIGIN)
    workspace.run_metacomm("verify", job.output_directory / "log")


@pytest.mark.parametrize("launcher", LAUNCHERS)
@pytest.mark.parametrize("disk", ["current", "old", "empty"])
def test_host_returns_and_catches_up(workspace, program, launcher, disk):
    hosts, hold_path = start_held_job(workspace, launcher, program)
    snapshot = workspace.directory / "snapshot"
    hosts.freeze_host(ORIGIN)
    shutil.copytree(hosts.get_disk(ORIGIN), snapshot, ignore=shutil.ignore_patterns("*.socket", "stdin"))
    hosts.thaw_host(ORIGIN)
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] >= UNIT_COUNT // 2)
    hosts.kill_host(ORIGIN, loses_disk=disk != "current")
    master_host = hosts.wait_for_takeover_availability(find_survivor(), [ORIGIN])
    live_pids = {
        process.pid for process in workspace.find_live_processes() if process.name() == program[0].name[:15]
    }
    if disk == "old":
        snapshot.rename(hosts.get_disk(ORIGIN))
    job = hosts.start_command(ORIGIN)
    hosts.wait_for_following_origin(master_host)
    assert live_pids <= {process.pid for process in workspace.find_live_processes()}
    hold_path.unlink()
    job.wait_for_exit()
    workspace.run_metacomm("verify", job.output_directory / "log")


def test_replica_whose_directory_is_removed_copies_everything_again(workspace, program):
    hosts, hold_path = start_held_job(workspace, "manual", program)
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] == UNIT_COUNT - 1)
    for host in HOSTS[-2:]:
        hosts.freeze_host(host)
        shutil.rmtree(hosts.get_output_directory(host))
        hosts.thaw_host(host)
        for pattern in ("holders/*/run/master_command", "replicas/*/commit"):
            wait_until(lambda host=host, pattern=pattern: list(hosts.find_paths(host, pattern)))
        # An earlier status may describe the log that was removed.
        copy_time = time.time()
        hosts.wait_for_status(host, lambda status, start=copy_time: status["takeover"]["updated_at"] > start)
        hosts.wait_for_takeover_availability(host)
    start_counts = count_starts(workspace)
    hosts.kill_host(ORIGIN, loses_disk=True)
    hold_path.unlink()
    wait_for_end(hosts, HOSTS[-1])
    assert count_starts(workspace)[7] == start_counts[7]


def test_program_is_finished_elsewhere_if_its_host_is_lost_after_the_ensemble(workspace, program):
    marker_path = workspace.directory / "first_master_has_returned"
    script = f'"$@" || exit; test "$METACOMM_RANK" != 0 || {{ mkdir {marker_path} && sleep 600; exit 7; }}'
    hosts, hold_path = start_held_job(workspace, "manual", ["sh", "-c", script, "sh", *program])
    hold_path.unlink()
    wait_until(marker_path.exists)
    hosts.kill_host(ORIGIN, loses_disk=True)
    for host in HOSTS[-2:]:
        status = hosts.wait_for_status(host, lambda status: status["exit_status"] == 1)
        assert "exited with status 7" in status["message"]


def test_stopped_replica_is_read_rather_than_a_running_spare(workspace, program):
    hosts, _ = start_held_job(workspace, "ssh", program)
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] == UNIT_COUNT - 1)
    hosts.freeze_hosts(ORIGIN, *HOSTS[-2:])
    for host in (ORIGIN, *HOSTS[-2:]):
        hosts.kill_host(host, loses_disk=host == ORIGIN)
    job = hosts.get_job(HOSTS[-1])
    assert (
        "no other holder" in workspace.run_metacomm("export", job.output_directory, expected_status=1).stderr
    )
    assert "saved" in {row["status"] for row in job.export_rows("--allow-outdated")}


def test_results_are_written_back_without_a_command(workspace, program):
    hosts, hold_path = start_held_job(workspace, "ssh", program)
    hosts.kill_host(ORIGIN)
    hosts.wait_for_takeover_availability(find_survivor(), [ORIGIN])
    hosts.thaw_host(ORIGIN)
    hosts.wait_for_following_origin(find_survivor())
    hold_path.unlink()
    wait_for_end(hosts, ORIGIN)
    workspace.run_metacomm("verify", hosts.get_output_directory(ORIGIN) / "log")


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_pause_outlives_the_master_and_any_holder_steers(workspace, program, launcher):
    hosts, _ = start_held_job(workspace, launcher, program)
    workspace.run_metacomm("exclude", hosts.get_output_directory(ORIGIN), "n7")
    workspace.run_metacomm("pause", hosts.get_output_directory(ORIGIN))
    hosts.wait_for_status(find_survivor(), lambda status: status["state"] == "paused")
    hosts.kill_host(ORIGIN, loses_disk=True)
    master_host = hosts.wait_for_takeover_availability(find_survivor(), [ORIGIN])
    follower = find_survivor(master_host)
    status = hosts.get_status(follower)
    assert (status["state"], status["excluded_hosts"]) == ("paused", ["n7"])
    workspace.run_metacomm("resume", hosts.get_output_directory(follower))
    hosts.wait_for_status(master_host, lambda status: status["state"] == "running")
    workspace.run_metacomm("cancel", hosts.get_output_directory(follower))
    hosts.wait_for_status(master_host, lambda status: status["state"] == "cancelled")


def test_table_run_goes_on_and_its_command_reattaches_on_another_host(workspace):
    hold_path = hold_unit(workspace)
    table = workspace.write_file("table.csv", format_numbered_table(50))
    command = [
        "sh",
        "-c",
        f"while test {{x}} = 0 && test -e {hold_path}; do sleep 0.1; done; echo $(({{x}} * 2))",
    ]
    hosts = SimulatedHosts(workspace, "ssh", command, options=["--table", table])
    hosts.start()
    hosts.wait_for_takeover_availability(ORIGIN)
    hosts.kill_host(ORIGIN, loses_disk=True)
    follower = find_survivor(hosts.wait_for_takeover_availability(find_survivor(), [ORIGIN]))
    [agent_directory] = hosts.get_disk(follower).glob(".metacomm/*")
    job = hosts.start_command(follower, agent_directory)
    wait_until(lambda: "reattached" in job.read_output())
    hold_path.unlink()
    job.wait_for_exit()
    assert [(row["x"], row["stdout"]) for row in job.export_rows()] == [
        (f"{x}", f"{2 * x}\n") for x in range(50)
    ]


def test_status_says_why_takeover_is_not_available(workspace, program):
    hosts, _ = start_held_job(workspace, "manual", program, site={"hosts": HOSTS[2:], "workers": 2})
    hosts.kill_host(HOSTS[-1])
    status = hosts.wait_for_status(ORIGIN, lambda status: not status["takeover"]["is_available"])
    assert f"host {HOSTS[-1]} does not answer" in status["takeover"]["reason"]

    # The rebooted origin cannot know that its disk is current, and the lost holder is its only witness.
    hosts.kill_host(ORIGIN)
    hosts.start_command(ORIGIN)
    status = hosts.wait_for_status(ORIGIN, lambda status: "waiting for replica 0" in status["message"])
    assert status["state"] == "stalled"
    hosts.start_command(HOSTS[-1])
    hosts.wait_for_takeover_availability(ORIGIN)


def test_holder_whose_master_cannot_start_leaves_the_turn_to_the_other(workspace, program):
    script = f'test "$METACOMM_RANK@$METACOMM_HOST" != 0@{HOSTS[-1]} && exec "$@"'
    hosts, hold_path = start_held_job(workspace, "manual", ["sh", "-c", script, "sh", *program])
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] == UNIT_COUNT - 1)
    hosts.kill_host(ORIGIN, loses_disk=True)
    hosts.wait_for_status(HOSTS[-2], lambda status: status["master_host"] == HOSTS[-2])
    hold_path.unlink()
    wait_for_end(hosts, HOSTS[-2])


def test_retry_is_applied_once_across_a_takeover(workspace, program):
    hosts, hold_path = start_held_job(workspace, "ssh", program)
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] == UNIT_COUNT - 1)
    start_count = count_starts(workspace)[7]
    workspace.run_metacomm("retry", hosts.get_output_directory(ORIGIN), "--units", 7)
    wait_until(lambda: count_starts(workspace)[7] > start_count)
    wait_until(
        lambda: [row["status"] for row in hosts.get_job(ORIGIN).export_rows("--units", 7)] == ["saved"]
    )
    start_count = count_starts(workspace)[7]
    hosts.kill_host(ORIGIN, loses_disk=True)
    hosts.wait_for_takeover_availability(find_survivor(), [ORIGIN])
    hold_path.unlink()
    wait_for_end(hosts, find_survivor())
    assert count_starts(workspace)[7] == start_count


def test_slurm_allocation_follows_the_master(workspace, program):
    cluster = SlurmCluster(workspace)
    site = {"workers": 3, "slurm": {"nodes": 2, "options": ["--time=10"]}}
    hosts, hold_path = start_held_job(workspace, "slurm", program, site=site, replica_hosts=HOSTS[:0:-1])
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] > 0)
    hosts.kill_host(ORIGIN, loses_disk=True)
    hosts.wait_for_takeover_availability(find_survivor(), [ORIGIN])
    hold_path.unlink()
    hosts.wait_for_status(find_survivor(), lambda status: status["exit_status"] == 0)
    hosts.get_job(find_survivor()).verify_results()
    wait_until(lambda: not cluster.list_jobs())


def test_successor_supervises_over_a_real_ssh_server(workspace, program):
    server, hold_path = SshServer(workspace), hold_unit(workspace)
    site = server.describe_site("x86", hosts=HOSTS, workers=len(HOSTS))
    hosts = SimulatedHosts(workspace, "ssh", program)
    hosts.configuration = workspace.write_configuration(assign_ports([site]), reissue_timeout="3s")
    hosts.start()
    hosts.wait_for_takeover_availability(ORIGIN)
    hosts.kill_host(ORIGIN, loses_disk=True)
    hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    job = hosts.get_job(HOSTS[-1])

    def find_agent_pid():
        return next((agent["pid"] for agent in job.get_status()["agents"] if agent["host"] == HOSTS[0]), None)

    agent_pid = wait_until(find_agent_pid)
    os.kill(agent_pid, signal.SIGKILL)
    wait_until(lambda: find_agent_pid() not in (None, agent_pid), description="the restart of the agent")
    hold_path.unlink()
    hosts.wait_for_exit(HOSTS[-1])
    job.verify_results()
