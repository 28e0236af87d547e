"""Sites that leave: `metacomm drain`, a smaller configuration, and leases that expire."""

import pytest
from harness import DEFAULT_TIMEOUT, wait_until
from launcher_support import finish_job, hold_unit, wait_for_workers
from simulated_hosts import ORIGIN, SimulatedHosts, count_starts

LINKS = [{"sites": ["home", "away"], "emulate": {"delay": "1ms"}}]
UNIT_COUNT = 3000


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), UNIT_COUNT, 1, 4]


def list_starts(workspace, site):
    lines = (line.split() for line in (workspace.directory / "starts").read_text().splitlines())
    return [int(words[0]) for words in lines if words[2] == site]


def get_away(status):
    return status["sites"][1]


def start_slow_job(workspace, program, away, **settings):
    """The units are slow until the returned file is removed."""
    sites = [{"name": "home", "workers": 2}, {"name": "away"} | away]
    slow_path = workspace.write_file("slow", "")
    job = workspace.start_job(*program, configuration=workspace.write_configuration(sites, LINKS, **settings))
    job.wait_for_status(
        lambda status: get_away(status)["saved_count"] > 4 and get_away(status)["queued_count"] > 20
    )
    return job, slow_path


@pytest.mark.parametrize("batch", [None, {"queue_wait": "0.1s"}])
def test_drained_site_finishes_its_units_and_starts_none_until_undo(workspace, program, batch):
    away = {"emulate_hosts": {"count": 2}} | ({"emulate_batch": batch} if batch else {})
    job, slow_path = start_slow_job(workspace, program, away)
    hold_path = hold_unit(workspace, "away")
    job.wait_for_status(
        lambda status: (
            sum(unit["site"] == "away" and unit["age_seconds"] > 2 for unit in status["running_units"]) == 2
        )
    )
    command = workspace.start_command("metacomm", "drain", "output", "--site", "away", "--wait")
    job.wait_for_status(
        lambda status: (get_away(status)["drain"], get_away(status)["queued_count"]) == ("draining", 0)
    )
    assert command.poll() is None
    started_units = list_starts(workspace, "away")
    hold_path.unlink()
    assert command.wait(DEFAULT_TIMEOUT) == 0
    status = job.wait_for_status(lambda status: get_away(status)["worker_count"] == (0 if batch else 2))
    assert (get_away(status)["drain"], get_away(status)["saved_count"]) == ("drained", len(started_units))
    assert "site away is drained" in workspace.run_metacomm("status", "output").stdout

    # The command is in the log, so it outlasts the master.
    job.kill_process("master")
    job.wait_for_saved_count(job.get_status()["saved_count"] + 30)
    if not batch:
        wait_for_workers(job, 4)
    assert list_starts(workspace, "away") == started_units
    assert get_away(job.get_status())["worker_count"] == (0 if batch else 2)
    workspace.run_metacomm("drain", "output", "--site", "away", "--undo")
    wait_until(lambda: list_starts(workspace, "away") != started_units)
    finish_job(job, slow_path)
    assert all(count_starts(workspace)[unit] == 1 for unit in started_units)


def test_drain_holds_in_the_next_launch(workspace, program):
    job, slow_path = start_slow_job(workspace, program, {"workers": 2})
    workspace.run_metacomm("drain", "output", "--site", "away", "--wait")
    workspace.run_metacomm("cancel", "output")
    job.wait_for_exit(3)
    started_units = list_starts(workspace, "away")
    slow_path.unlink()
    workspace.run_job(*program, configuration="job.toml").verify_results()
    assert list_starts(workspace, "away") == started_units


def test_abandoned_site_loses_its_leases_at_once(workspace, program):
    job, slow_path = start_slow_job(workspace, program, {"workers": 2})
    workspace.run_metacomm("testbed", "cut", "output", "away")
    status = job.wait_for_status(lambda status: get_away(status)["state"] == "unreachable")
    assert get_away(status)["queued_count"] > 20
    workspace.run_metacomm("drain", "output", "--site", "away", "--abandon")
    job.wait_for_status(
        lambda status: (get_away(status)["drain"], get_away(status)["queued_count"]) == ("abandoned", 0)
    )
    finish_job(job, slow_path)


def test_drain_names_a_mistake(workspace, program):
    workspace.run_job(program[0], 4, 1, 4, options=["--workers", 1])
    assert (
        "missing" in workspace.run_metacomm("drain", "output", "--site", "missing", expected_status=2).stderr
    )
    workspace.run_metacomm("drain", "output", "--site", "local", "--undo", "--abandon", expected_status=2)


def test_expired_leases_run_last(workspace, program):
    job, slow_path = start_slow_job(workspace, program, {"workers": 2}, site_autonomy="10s")
    workspace.run_metacomm("testbed", "cut", "output", "away")
    job.wait_for_status(lambda status: get_away(status)["last_contact_seconds"] > 15)
    job.wait_for_saved_count(job.get_status()["saved_count"] + 20)
    assert not set(list_starts(workspace, "away")) & set(list_starts(workspace, "home"))
    finish_job(job, slow_path)


@pytest.mark.parametrize(
    ("word_count", "settings", "limit"),
    [
        (4, {}, "inputs"),
        (4, {"site_autonomy": "10s"}, "site_autonomy"),
        (20_000, {"spool_size": "2MB"}, "space"),
    ],
)
def test_status_shows_the_reserve_and_its_limit(workspace, program, word_count, settings, limit):
    job, _ = start_slow_job(workspace, [*program[:-1], word_count], {"workers": 2}, **settings)
    # Results that wait for the master's disk take some of the spool's space.
    status = job.wait_for_status(
        lambda status: (
            (get_away(status)["reserve_limit"], get_away(status)["worker_count"]) == (limit, 2)
            and get_away(status)["backlog_bytes"] < 500_000
        )
    )
    away = get_away(status)
    unit_count = {"inputs": away["queued_count"], "space": 2 * 2e6 / (8 * word_count)}
    expected_seconds = unit_count[limit] * away["mean_unit_seconds"] / 2 if limit in unit_count else 10
    assert away["reserve_seconds"] == pytest.approx(expected_seconds, rel=0.5)
    assert status["sites"][0]["reserve_seconds"] is None
    assert "site away has a reserve of" in workspace.run_metacomm("status", "output").stdout
    workspace.run_metacomm("cancel", "output")


def test_removed_hosts_finish_their_units_and_are_left_empty(workspace, program):
    host_names = [f"127.0.0.{number}" for number in range(2, 9)]
    site = {"hosts": host_names, "workers": 7}
    hold_path, slow_path = hold_unit(workspace, "x86"), workspace.write_file("slow", "")
    hosts = SimulatedHosts(workspace, "ssh", program, site=site, log_replicas=0)
    job = hosts.start()
    job.wait_for_status(lambda status: status["running_count"] == 7)
    wait_until(lambda: len(list_starts(workspace, "x86")) == 7)
    started_units = list_starts(workspace, "x86")
    text = hosts.configuration.read_text()
    hosts.configuration.write_text(
        text.replace(f', "{host_names[-1]}"', "").replace("workers = 7", "workers = 5")
    )
    second_job = hosts.start_command(ORIGIN)
    wait_until(lambda: "removed 2 workers at site x86" in second_job.read_output())
    hold_path.unlink()
    wait_for_workers(job, 5)
    wait_until(lambda: not hosts.find_processes(host_names[-1]), description="an empty host")

    # A host that returns from a reboot has no more workers than before.
    hosts.kill_host(host_names[-2])
    hosts.thaw_host(host_names[-2])
    job.wait_for_saved_count(job.get_status()["saved_count"] + 50)
    assert job.get_status()["sites"][0]["worker_count"] == 5
    assert not hosts.find_processes(host_names[-1])
    finish_job(job, slow_path)
    assert all(count_starts(workspace)[unit] == 1 for unit in started_units)
