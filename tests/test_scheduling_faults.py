"""Leases, re-issue and the result path under faults, on real processes."""

import collections
import shutil
import signal
import time

import pytest
from harness import wait_until

LINK = {"bandwidth": "20Mbit/s", "delay": "80ms", "queue": "500ms"}
Start = collections.namedtuple("Start", "unit rank site time")


@pytest.fixture
def probe(compile_program):
    return compile_program("programs/scheduling_probe.c")


def read_starts(workspace, **attributes):
    path = workspace.directory / "starts"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    starts = [Start(int(unit), int(rank), site, float(at)) for unit, rank, site, at in map(str.split, lines)]
    return [start for start in starts if attributes.items() <= start._asdict().items()]


def finish_job(job, unit_count):
    job.wait_for_exit()
    job.verify_results()
    assert f"handled {unit_count} units" in job.read_output()
    return job.get_status()


def wait_for_all_sites(job):
    job.wait_for_status(
        lambda status: status["sites"] and all(site.get("saved_count") for site in status["sites"])
    )


def test_run_without_faults_executes_each_unit_once(workspace, probe):
    configuration = workspace.write_three_site_configuration(4, LINK)
    status = finish_job(workspace.start_job(probe, 2000, 20, 100, configuration=configuration), 2000)
    assert sorted(start.unit for start in read_starts(workspace)) == list(range(2000))
    assert {start.site for start in read_starts(workspace)} == {"x86", "legacy", "arm"}
    assert (status["duplicate_count"], status["reissue_count"], status["worker_death_count"]) == (0, 0, 0)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_unit_of_dead_worker_is_reissued_during_a_cut(workspace, probe, signal_number):
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 3}]
    links = [{"sites": ["home", "away"], "emulate": LINK}]
    configuration = workspace.write_configuration(sites, links, reissue_timeout="2s")
    marker = workspace.write_file("hold-0", "")
    job = workspace.start_job(probe, 300, 30, 1, configuration=configuration)
    first = wait_until(lambda: read_starts(workspace, unit=0))[0]
    workspace.run_metacomm("testbed", "cut", job.output_directory, "away")
    job.signal_process("worker", signal_number, rank=first.rank)
    wait_until(lambda: len(read_starts(workspace, unit=0)) == 2)
    marker.unlink()
    workspace.run_metacomm("testbed", "heal", job.output_directory, "away")
    assert finish_job(job, 300)["worker_death_count"] == 1


@pytest.mark.parametrize("gateway_index", [0, 1])
def test_worker_and_gateway_die_together_during_a_cut(workspace, probe, gateway_index):
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 3}]
    links = [{"sites": ["home", "away"], "emulate": LINK}]
    configuration = workspace.write_configuration(sites, links, reissue_timeout="2s")
    marker = workspace.write_file("hold-0", "")
    job = workspace.start_job(probe, 300, 30, 1, configuration=configuration)
    first = wait_until(lambda: read_starts(workspace, unit=0))[0]
    job.wait_for_saved_count(10)
    workspace.run_metacomm("testbed", "cut", job.output_directory, "away")
    with (
        job.pause_process("gateway", gateway_index, site="away"),
        job.pause_process("worker", rank=first.rank),
    ):
        wait_until(lambda: len(read_starts(workspace, unit=0)) == 2)
        marker.unlink()
        workspace.run_metacomm("testbed", "heal", job.output_directory, "away")
        finish_job(job, 300)


@pytest.mark.parametrize(("role", "site"), [("master", "x86"), ("gateway", "x86"), ("gateway", "legacy")])
def test_paused_process_causes_no_false_deaths(workspace, probe, role, site):
    configuration = workspace.write_three_site_configuration(4, LINK, reissue_timeout="2s")
    job = workspace.start_job(probe, 1500, 100, 100, configuration=configuration)
    wait_for_all_sites(job)
    with job.pause_process(role, site=site):
        time.sleep(5)
    assert finish_job(job, 1500)["worker_death_count"] == 0
    assert len(read_starts(workspace)) < 1.01 * 1500


def test_workers_continue_through_gateway_and_master_restarts(workspace, probe):
    configuration = workspace.write_three_site_configuration(4, LINK)
    job = workspace.start_job(probe, 3000, 40, 1000, configuration=configuration)
    wait_for_all_sites(job)
    victims = [("gateway", index, site) for site in ("legacy", "x86") for index in (0, 1)] + [
        ("master", 0, "x86")
    ] * 2
    for position, (role, index, site) in enumerate(victims):
        job.wait_for_saved_count(400 * (position + 1))
        job.kill_process(role, index, site=site)
    assert finish_job(job, 3000)["worker_death_count"] == 0
    assert len(read_starts(workspace)) < 1.02 * 3000


def test_spooled_results_survive_the_loss_of_a_whole_cut_site(workspace, probe):
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 2}]
    configuration = workspace.write_configuration(sites, [{"sites": ["home", "away"], "emulate": LINK}])
    job = workspace.start_job(probe, 400, 20, 100, configuration=configuration)
    job.wait_for_saved_count(20)
    workspace.run_metacomm("testbed", "cut", job.output_directory, "away")
    wait_until(lambda: len(read_starts(workspace)) > 200)
    computed_units = {start.unit for start in read_starts(workspace)}
    time.sleep(4)
    for role in ("worker", "gateway"):
        for index in (1, 0):
            job.kill_process(role, index, site="away")
    time.sleep(2)
    workspace.run_metacomm("testbed", "heal", job.output_directory, "away")
    finish_job(job, 400)
    counts = collections.Counter(start.unit for start in read_starts(workspace))
    assert [unit for unit in computed_units if counts[unit] > 1] == []


def test_site_that_never_returns_does_not_block_the_job(workspace, probe):
    configuration = workspace.write_three_site_configuration(3, LINK, reissue_timeout="2s")
    job = workspace.start_job(probe, 1500, 20, 10, configuration=configuration)
    wait_for_all_sites(job)
    workspace.run_metacomm("testbed", "cut", job.output_directory, "arm")
    assert finish_job(job, 1500)["worker_death_count"] == 0


@pytest.mark.exclusive
def test_only_the_running_unit_is_blamed_for_a_crash(workspace, probe):
    configuration = workspace.write_three_site_configuration(2)
    workspace.write_file("crash-5000", "")
    job = workspace.run_job(probe, 20000, 0, 1, configuration=configuration, expected_status=1)
    status = job.get_status()
    assert (status["saved_count"], status["failed_count"]) == (19999, 1)
    assert len(read_starts(workspace, unit=5000)) == 3


def test_site_that_fails_every_unit_is_quarantined(workspace, probe):
    configuration = workspace.write_three_site_configuration(3)
    workspace.write_file("broken-arm", "")
    job = workspace.start_job(probe, 3000, 5, 1, configuration=configuration)
    assert finish_job(job, 3000)["quarantined_hosts"]


def test_repeated_kills_do_not_fail_a_unit(workspace, probe):
    configuration = workspace.write_configuration([{"name": "home", "workers": 2}])
    marker = workspace.write_file("hold-0", "")
    job = workspace.start_job(probe, 10, 0, 1, configuration=configuration)
    for count in range(1, 6):
        start = wait_until(lambda count=count: read_starts(workspace, unit=0)[count - 1 :])[0]
        job.kill_process("worker", rank=start.rank)
    marker.unlink()
    finish_job(job, 10)


def test_draining_worker_finishes_its_unit_and_is_not_a_death(workspace, probe):
    configuration = workspace.write_configuration([{"name": "home", "workers": 2}])
    marker = workspace.write_file("hold-0", "")
    job = workspace.start_job(probe, 200, 10, 1, configuration=configuration)
    job.signal_process(
        "worker", signal.SIGTERM, rank=wait_until(lambda: read_starts(workspace, unit=0))[0].rank
    )
    time.sleep(0.3)
    marker.unlink()
    assert finish_job(job, 200)["worker_death_count"] == 0
    assert len(read_starts(workspace)) == 200


def test_large_result_resumes_after_gateway_and_master_deaths(workspace, probe):
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 1}]
    configuration = workspace.write_configuration(sites, [{"sites": ["home", "away"], "emulate": LINK}])
    job = workspace.start_job(probe, 1, 0, 2_000_000, configuration=configuration)
    wait_until(lambda: read_starts(workspace))
    for role, site in [("master", "home"), ("gateway", "away"), ("gateway", "home")]:
        time.sleep(1.5)
        job.kill_process(role, -1, site=site)
    finish_job(job, 1)
    assert len(read_starts(workspace)) == 1


def test_full_spool_applies_backpressure(workspace, probe):
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 2}]
    links = [{"sites": ["home", "away"], "emulate": LINK | {"bandwidth": "400Mbit/s", "delay": "5ms"}}]
    configuration = workspace.write_configuration(sites, links, spool_size="4MiB", compression=False)
    job = workspace.start_job(probe, 1500, 5, 10_000, configuration=configuration)
    job.wait_for_saved_count(50)
    workspace.run_metacomm("testbed", "cut", job.output_directory, "away")
    time.sleep(6)
    # Two spools, two worker buffers and the results in transit hold about 250 of these results.
    assert len(read_starts(workspace)) - job.get_status()["saved_count"] < 400
    workspace.run_metacomm("testbed", "heal", job.output_directory, "away")
    finish_job(job, 1500)


def test_master_with_an_empty_disk_and_no_replica_stops(workspace, probe):
    configuration = workspace.write_configuration([{"name": "home", "workers": 2}], log_replicas=0)
    job = workspace.start_job(probe, 2000, 10, 1, configuration=configuration)
    job.wait_for_saved_count(100)
    with job.pause_process("master") as master:
        shutil.rmtree(master["data_directory"])
        job.kill_process("master")
    job.wait_for_exit(3)
    assert "lacks results that were acknowledged" in job.read_output()


def test_retry_keeps_the_outcomes_from_which_a_later_round_was_planned(workspace, compile_program):
    program = compile_program("programs/round_retry.c")
    marker = workspace.write_file("broken", "")
    workspace.run_job(program, expected_status=1, options=["--workers", 1])
    marker.unlink()
    workspace.run_metacomm("retry", "output")
    job = workspace.run_job(program, expected_status=1, options=["--workers", 1])
    assert "unit 2: input 1, result 1" in job.read_output()
    assert "unit 3: input 1, result 1" in job.read_output()
    assert job.get_status()["failed_count"] == 1


def test_broken_site_fails_no_unit_during_a_cut(workspace, probe):
    sites = [{"name": "home", "workers": 2}, {"name": "away", "workers": 2}]
    configuration = workspace.write_configuration(sites, [{"sites": ["home", "away"], "emulate": LINK}])
    job = workspace.start_job(probe, 1000, 20, 1, configuration=configuration)
    wait_for_all_sites(job)
    workspace.run_metacomm("testbed", "cut", job.output_directory, "away")
    time.sleep(2.5)
    workspace.write_file("broken-away", "")
    wait_until(lambda: max(collections.Counter(start.unit for start in read_starts(workspace)).values()) > 1)
    workspace.run_metacomm("testbed", "heal", job.output_directory, "away")
    finish_job(job, 1000)
