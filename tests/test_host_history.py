"""Histories with faults of whole hosts. `python3 -m history.hosts` runs other seeds."""

import subprocess
import sys

import pytest
from history.hosts import checks
from history.record import History, assert_doctored_histories_are_detected, record_event

NAMESPACE_COMMAND = [
    "unshare",
    "--map-root-user",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--mount-proc",
    "true",
]


def run_history(workspace, seed, fault_count, *fault_names):
    if subprocess.run(NAMESPACE_COMMAND).returncode != 0:
        pytest.skip("this user cannot create namespaces")
    options = ["--prefix", workspace.prefix, "--directory", workspace.directory, "--fault-count", fault_count]
    options += ["--faults", *fault_names]
    workspace.run_command(
        *[sys.executable, "-m", "history.hosts", *options, "--first-seed", seed, "--seed-count", 1],
        environment={"PYTHONPATH": checks.__file__.removesuffix("history/hosts/checks.py")},
        timeout=700,
    )


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_host_history_keeps_every_promise(workspace, seed):
    run_history(workspace, seed, 2)


@pytest.mark.parametrize("seed", [0, 11], ids=["program", "table"])
def test_results_outlive_a_takeover_changed_sites_and_commands_on_a_copy(workspace, seed):
    run_history(workspace, seed, 4, "move_master", "add_host", "remove_site", "steer_copy")


@pytest.mark.parametrize("seed", [2, 10], ids=["ssh", "manual"])
@pytest.mark.parametrize(
    "fault_name", ["replace_disk_until_end", "cut_off_until_end", "cut_off_until_end@127.0.0.2"]
)
def test_host_that_returns_after_the_end_exits(workspace, seed, fault_name):
    run_history(workspace, seed, 1, fault_name)


def add_timeout(history):
    history.get_last("exit").kind = "timeout"
    history.get_last("timeout").description = "a saved result"


def delay_progress(history):
    history.get_last("status").time += 60


def lose_exclusion(history):
    history.get_last("settled").excluded_hosts.clear()


def lose_pause(history):
    history.get_last("settled").state = "running"


def interrupt_job(history):
    history.get_last("exit").exit_status = 3


def test_every_check_detects_a_doctored_history(tmp_path):
    for _ in range(2):
        record_event(tmp_path, "status", host="a", state="running", saved_count=1, message="")
    record_event(tmp_path, "command", name="exclude", arguments=["b"], exit_status=0)
    record_event(tmp_path, "command", name="pause", arguments=[], exit_status=0)
    record_event(tmp_path, "settled", state="paused", excluded_hosts=["b"])
    record_event(tmp_path, "exit", host="a", exit_status=0, output="")
    cases = [
        (add_timeout, checks.check_progress),
        (delay_progress, checks.check_stall_is_reported),
        (lose_exclusion, checks.check_steering),
        (lose_pause, checks.check_steering),
        (interrupt_job, checks.check_exit_statuses),
    ]
    assert_doctored_histories_are_detected(History(tmp_path), checks.HOST_CHECKS, cases)
