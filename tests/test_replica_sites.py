"""replica_sites: the job goes on saving while any one site is down (docs/site-outages.md)."""

import fcntl
import shutil

import pytest
from harness import SOURCE_DIRECTORY, Job, wait_until
from launcher_support import reserve_ports
from random_studies import RandomStudy, compare_with_reference, run_reference
from simulated_hosts import HOSTS, MOCK_SSH
from site_campaign import LONG_TIMEOUT, ROW_COUNT, SITES, Campaign, find_voter, read_results
from study_file_support import list_cells, start_study, write_study


@pytest.fixture
def campaign(workspace):
    return Campaign(workspace)


def test_each_site_has_one_voter_and_serves_commands(campaign):
    job = campaign.start_job()
    holders = campaign.wait_for_takeover_availability()["takeover"]["holders"]
    assert [holder["site"] for holder in holders if holder["role"] in ("voter", "master")] == list(SITES)
    run_metacomm = campaign.workspace.run_metacomm
    for site in SITES[1:]:
        # The original path would lead to the output directory, which this machine also has.
        directory = campaign.find_holder_directory(site)
        run_metacomm("pause", directory)
        job.wait_for_status(lambda status: status["state"] == "paused")
        run_metacomm("resume", directory)
        job.wait_for_status(lambda status: status["state"] != "paused")
        campaign.observe_site(site).wait_for_saved_count(len(campaign.seen_results))
        assert read_results(campaign.observe_site(site)).items() >= campaign.seen_results.items()
    campaign.finish_table_job()


@pytest.mark.parametrize(("erase", "has_ssh"), [(False, True), (True, False)])
def test_each_site_is_down_in_turn(campaign, erase, has_ssh):
    campaign.start_job(has_ssh=has_ssh)
    for site in SITES:
        campaign.wait_for_takeover_availability()
        campaign.kill_site(site, erase)
        campaign.wait_for_status(
            lambda status, site=site: status["master_site"] != site and not find_voter(status, site)
        )
        campaign.save_and_record_results()
        campaign.end_fault(site)
    campaign.wait_for_takeover_availability()
    campaign.finish_table_job()


def test_output_directory_gets_all_results_although_its_site_is_down_until_the_end(campaign):
    campaign.start_job()
    campaign.kill_site("home", erase=True)
    campaign.wait_for_status(lambda status: status["master_site"] != "home")
    campaign.finish_table_job()


def test_lost_host_moves_no_site(campaign):
    campaign.start_job(site_takeover_timeout="1h")
    campaign.inject_fault("host", role="master_host")
    campaign.wait_for_status(lambda status: status["master_host"].startswith("home-login"))
    assert campaign.save_and_record_results()["master_site"] == "home"
    campaign.end_fault("host")
    campaign.finish_table_job()


def test_cut_off_master_saves_nothing_and_is_replaced(campaign):
    job = campaign.start_job()
    other_view = campaign.observe_site("legacy")
    campaign.inject_fault("cut", action="cut", site="home")
    other_view.wait_for_status(lambda status: status["master_site"] != "home", LONG_TIMEOUT)
    saved_count = job.get_status()["saved_count"]
    campaign.save_more_results(other_view)
    assert job.get_status()["saved_count"] == saved_count
    campaign.end_fault("cut")
    assert campaign.wait_for_takeover_availability()["master_site"] != "home"
    campaign.finish_table_job()


@pytest.mark.parametrize("had_master", [True, False])
def test_job_ends_while_the_output_directorys_site_is_cut_off(campaign, had_master):
    campaign.start_job()
    other_view = campaign.observe_site("legacy")
    if not had_master:
        campaign.workspace.run_metacomm("drain", "output", "--site", "home")
        campaign.wait_for_status(lambda status: status["master_site"] != "home")
        campaign.wait_for_takeover_availability()
    campaign.inject_fault("cut", action="cut", site="home")
    campaign.open_gate()
    other_view.wait_for_status(lambda status: status["exit_status"] == 0, LONG_TIMEOUT)
    campaign.end_fault("cut")
    campaign.finish_table_job()


def test_job_is_cancelled_at_another_site_and_resumes_at_the_first(campaign):
    campaign.start_job()
    campaign.kill_site("home")
    campaign.wait_for_status(lambda status: status["master_site"] != "home")
    campaign.save_and_record_results()
    campaign.workspace.run_metacomm("cancel", campaign.find_holder_directory("arm"), timeout=LONG_TIMEOUT)
    campaign.job.wait_for_exit(3, LONG_TIMEOUT)
    campaign.end_fault("home")
    campaign.job = campaign.repeat_command()
    assert campaign.wait_for_takeover_availability()["master_site"] == "home"
    campaign.finish_table_job()


def test_program_moves_to_a_site_with_its_own_build_and_abi(campaign):
    workspace = campaign.workspace
    workspace.write_file("factor.txt", "7")
    site_keys = {}
    for site, abi in zip(SITES, ("x86_64", "ppc32", "aarch64"), strict=True):
        program = workspace.compile_program("programs/gated_ensemble.c", f'-DBUILD_NAME="{site}"')
        site_keys[site] = {"abi": abi, "program": [str(program.rename(f"{program}_{site}"))]}
    arguments = [campaign.gate.name, ROW_COUNT]
    campaign.start_program("./gated_ensemble_home", *arguments, site_keys=site_keys)
    campaign.save_more_results()
    campaign.kill_site("home")
    site = campaign.wait_for_status(lambda status: status["master_site"] != "home")["master_site"]
    campaign.end_fault("home")
    campaign.wait_for_takeover_availability()
    campaign.finish_job()
    assert f"sum {sum(7 * row + 1 for row in range(ROW_COUNT))} on {site}" in campaign.job.read_output()


@pytest.mark.parametrize("other_factor", ["8", None])
def test_site_whose_master_would_make_other_inputs_does_not_keep_it(campaign, other_factor):
    workspace = campaign.workspace
    workspace.write_file("factor.txt", "7")
    directory = workspace.write_file("legacy/factor.txt" if other_factor else "legacy/other.txt", "8").parent
    program = workspace.compile_program("programs/gated_ensemble.c")
    site_keys = {"legacy": {"working_directory": str(directory)}}
    campaign.start_program(program, campaign.gate.name, ROW_COUNT, site_keys=site_keys)
    campaign.save_more_results()
    # That makes the other site the first to be elected.
    workspace.run_metacomm("drain", "output", "--site", "arm")
    campaign.kill_site("home")
    campaign.wait_for_status(lambda status: status["master_host"].startswith("arm-"))
    campaign.end_fault("home")
    campaign.finish_job()
    values = [int(row["value"]) for row in campaign.job.export_rows()]
    assert values == [7 * row + 1 for row in range(ROW_COUNT)]


def test_site_with_other_contents_at_another_path_does_not_keep_the_master(campaign):
    workspace = campaign.workspace
    workspace.write_file("factor.txt", "7")
    site_keys = {}
    for site in SITES:
        path = workspace.write_file(f"{site}_offset.txt", "2000" if site == "legacy" else "1000")
        program = workspace.compile_program("programs/gated_ensemble.c", f'-DOFFSET_PATH="{path}"')
        site_keys[site] = {"program": [str(program.rename(f"{program}_{site}"))]}
    campaign.start_program("./gated_ensemble_home", campaign.gate.name, ROW_COUNT, site_keys=site_keys)
    campaign.save_more_results()
    # That makes the other site the first to be elected.
    workspace.run_metacomm("drain", "output", "--site", "arm")
    campaign.kill_site("home")
    campaign.wait_for_status(lambda status: status["master_host"].startswith("arm-"))
    campaign.end_fault("home")
    campaign.finish_job()
    assert f"sum {1000 + sum(7 * row + 1 for row in range(ROW_COUNT))} on" in campaign.job.read_output()


@pytest.mark.parametrize("other_offset", ["1000", "2000"])
def test_moved_master_compares_a_later_file_with_another_name(campaign, other_offset):
    workspace = campaign.workspace
    workspace.write_file("factor.txt", "7")
    site_keys = {}
    for site in SITES:
        path = workspace.write_file(f"{site}_offset.txt", "1000" if site == "home" else other_offset)
        program = workspace.compile_program("programs/gated_ensemble.c", f'-DLATE_OFFSET_PATH="{path}"')
        site_keys[site] = {"program": [str(program.rename(f"{program}_{site}"))]}
    campaign.start_program("./gated_ensemble_home", campaign.gate.name, ROW_COUNT, site_keys=site_keys)
    campaign.save_more_results()
    campaign.kill_site("home")
    campaign.wait_for_status(lambda status: status["master_site"] != "home")
    campaign.end_fault("home")
    campaign.finish_job()
    assert f"sum {1000 + sum(7 * row + 1 for row in range(ROW_COUNT))} on" in campaign.job.read_output()


def test_takeover_at_the_second_site_gives_up_and_lists_the_latest_results(campaign):
    run_metacomm = campaign.workspace.run_metacomm
    job = campaign.start_job(sites=SITES[:2])
    follower = campaign.observe_site("legacy")
    directory = follower.output_directory
    wait_until(lambda: read_results(follower).items() >= campaign.seen_results.items())
    assert "is running" in run_metacomm("takeover", directory, "--yes", expected_status=2).stderr

    campaign.inject_fault("cut", action="cut", site="home")
    wait_until(lambda: not follower.get_status()["takeover"]["has_serving_master"])
    campaign.save_more_results()
    unconfirmed = wait_until(
        lambda: (result := run_metacomm("takeover", directory, expected_status=2)).stdout and result
    )
    assert "not confirmed" in unconfirmed.stderr
    followed_results = read_results(follower, "--allow-outdated")
    assert f"has {len(followed_results)} results" in unconfirmed.stdout
    earlier_results = read_results(job)
    run_metacomm("takeover", directory, "--yes", timeout=LONG_TIMEOUT)
    campaign.save_more_results(follower)

    campaign.end_fault("cut")
    campaign.wait_for_status(lambda status: any("has given up" in text for text in status["warnings"]))
    campaign.finish_table_job()
    assert "has given up the results of" in job.read_output()
    # The takeover also keeps a result that the follower had synced, but did not know to be committed.
    final_results = read_results(job)
    assert final_results.items() >= followed_results.items()
    given_up_results = dict(earlier_results.items() - final_results.items())
    assert given_up_results
    (copy,) = (job.output_directory / "given-up").iterdir()
    assert set((copy / "units.txt").read_text().split()) >= set(given_up_results)
    assert read_results(Job(job.workspace, copy, None)).items() >= given_up_results.items()


def test_takeover_saves_no_result_of_a_unit_that_only_the_old_master_has_added(campaign):
    """Both masters add units for rows of `second`, with the same ids and other inputs."""
    workspace = campaign.workspace
    gates = {site: workspace.write_file(f"gate-{site}", "").open() for site in SITES[:2]}
    for gate in gates.values():
        fcntl.flock(gate, fcntl.LOCK_EX)
    text = f"""
        table = "rows.csv"
        [[stage]]
        name = "first"
        command = ["flock", "--shared", "{campaign.gate.name}", "echo", "{{x}}"]
        output_column = ["y=-,shape=scalar,type=int32"]
        [[stage]]
        name = "second"
        command = ["sh", "-c", "flock --shared {workspace.directory}/gate-$METACOMM_SITE echo {{first.y}}"]
        output_column = ["y=-,shape=scalar,type=int32"]
        """
    values = [str(row) for row in range(12)]
    write_study(workspace, text, "x\n" + "\n".join(values) + "\n")
    job = campaign.job = start_study(workspace, configuration=campaign.write_configuration(SITES[:2]))

    def wait_for_unit(view, stage, site):
        expected_items = {"stage": stage, "site": site}.items()
        view.wait_for_status(
            lambda status: any(expected_items <= unit.items() for unit in status["running_units"]),
            LONG_TIMEOUT,
        )

    campaign.wait_for_takeover_availability()
    follower = campaign.observe_site("legacy")
    wait_for_unit(follower, "first", "home")
    expected_items = {"ineligibility": "", "is_copy_current": True}.items()
    follower.wait_for_status(lambda status: expected_items <= status["takeover"].items(), LONG_TIMEOUT)
    campaign.inject_fault("cut", action="cut", site="home")
    campaign.open_gate()
    wait_for_unit(job, "second", "home")
    arguments = ["takeover", follower.output_directory, "--yes"]
    wait_until(
        lambda: workspace.run_metacomm(*arguments, expected_status=None, timeout=LONG_TIMEOUT).returncode == 0
    )
    wait_for_unit(follower, "second", "legacy")
    campaign.end_fault("cut")
    campaign.wait_for_status(lambda status: status["master_site"] == "legacy")
    gates["home"].close()
    campaign.wait_for_status(lambda status: status["stages"] and status["stages"][1]["saved_count"] > 0)
    gates["legacy"].close()
    job.wait_for_exit(timeout=LONG_TIMEOUT)
    assert list_cells(job, "second", "y") == values


@pytest.mark.parametrize("site_count", [2, 3])
def test_drain_moves_the_master_before_its_site_goes_down(campaign, site_count):
    campaign.start_job(sites=SITES[:site_count], site_takeover_timeout="1h")
    campaign.workspace.start_command("metacomm", "drain", "output", "--site", "home")
    campaign.wait_for_status(lambda status: status["master_site"] != "home")
    campaign.save_and_record_results()
    campaign.wait_for_takeover_availability()
    campaign.kill_site("home")
    campaign.save_and_record_results()
    campaign.end_fault("home")
    campaign.finish_table_job()
    assert not (campaign.job.output_directory / "given-up").exists()


def test_batch_sites_go_on_without_the_masters_site(campaign):
    batch = {"emulate_batch": {"queue_wait": "0.2s", "time_limit": "10s", "announces_limit": False}}
    campaign.start_job(site_keys=dict.fromkeys(SITES, batch))
    campaign.kill_site("home")
    campaign.wait_for_status(lambda status: status["master_site"] != "home")
    campaign.save_and_record_results()
    campaign.end_fault("home")
    campaign.wait_for_status(lambda status: status["sites"][0]["worker_count"] > 0)
    campaign.finish_table_job()


def test_output_directory_returns_without_its_log(campaign):
    job = campaign.start_job()
    campaign.kill_site("home", erase=True)
    campaign.wait_for_status(lambda status: status["master_site"] != "home")
    campaign.save_and_record_results()
    shutil.rmtree(job.output_directory / "log")
    campaign.end_fault("home")
    assert campaign.wait_for_takeover_availability()["master_site"] != "home"
    campaign.finish_table_job()


def test_master_with_a_slow_disk_hands_over(campaign):
    workspace = campaign.workspace
    workspace.run_command(
        "cc", "-shared", "-fPIC", SOURCE_DIRECTORY / "tests/programs/slow_sync.c", "-o", "slow.so"
    )
    environment = {
        "LD_PRELOAD": str(workspace.directory / "slow.so"),
        "SLOW_DIRECTORY": str(workspace.directory / "output/log/"),
        "SLOW_FLAG": str(workspace.directory / "slow"),
    }
    # The master commits well within its timeout.
    campaign.start_job(environment=environment, reissue_timeout="30s", site_takeover_timeout="1h")
    flag = workspace.write_file("slow", "")
    campaign.wait_for_status(lambda status: status["master_host"].startswith("home-login"))
    flag.unlink()
    campaign.finish_table_job()


def test_status_names_a_slow_host(workspace):
    site = {"name": "home", "emulate_hosts": {"count": 3, "cores": 2}}
    script = 'case "$METACOMM_HOST" in home-1) sleep 4;; *) sleep 0.2;; esac; echo {row}'
    rows = workspace.write_file("rows.csv", "row\n" + "".join(f"{row}\n" for row in range(10000)))
    job = workspace.start_job(
        "sh", "-c", script, configuration=workspace.write_configuration([site]), options=["--table", rows]
    )
    status = job.wait_for_status(
        lambda status: any("times as long" in text for text in status["warnings"]), LONG_TIMEOUT
    )
    assert [text.split()[1] for text in status["warnings"] if "times as long" in text] == ["home-1"]
    workspace.run_metacomm("cancel", "output")


@pytest.mark.parametrize("store", ["master", "temporary"])
def test_study_equals_the_reference_although_the_masters_site_is_erased(campaign, store):
    workspace = campaign.workspace
    study = RandomStudy(workspace, 3000, row_count=60, stores=[store], delay=0.3)
    fcntl.flock(study.slowdown_lock, fcntl.LOCK_EX)
    campaign.write_configuration(site_takeover_timeout="3s")
    expected_status = run_reference(workspace)
    arguments = ["run", "--study", "study.toml", "--config", "job.toml", "--output", "output"]
    campaign.job = Job(
        workspace, workspace.directory / "output", workspace.start_command("metacomm", *arguments)
    )
    campaign.wait_for_status(lambda status: status["saved_count"] >= 10)
    workspace.run_metacomm("pause", "output")
    fcntl.flock(study.slowdown_lock, fcntl.LOCK_UN)
    campaign.wait_for_takeover_availability()
    campaign.kill_site("home", erase=True)
    status = campaign.wait_for_status(
        lambda status: status["master_site"] != "home" and status["state"] == "paused"
    )
    workspace.run_metacomm("resume", "output")
    campaign.wait_for_status(lambda later: later["saved_count"] > status["saved_count"])
    campaign.end_fault("home")
    campaign.job.wait_for_exit(expected_status, LONG_TIMEOUT)
    compare_with_reference(campaign.job)


def test_local_site_has_replica_sites_that_have_no_workers(workspace):
    """They are reached with ssh, and have the only results once the output directory is lost."""
    remote_sites = [
        {
            "name": name,
            "launcher": "ssh",
            "ssh_command": [workspace.write_file("hosts/ssh", MOCK_SSH, 0o755)],
            "hosts": [host],
            "workers": 0,
            "first_port": reserve_ports(),
            "directory": str(workspace.directory / name),
        }
        for name, host in zip(SITES[1:], HOSTS, strict=False)
    ]
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 2}, *remote_sites], replica_sites=list(SITES[1:])
    )
    rows = workspace.write_file("rows.csv", "row\n" + "".join(f"{row}\n" for row in range(20)))
    command = ["sh", "-c", "echo {row} $$"]
    job = workspace.run_job(*command, configuration=configuration, options=["--table", rows])
    results = read_results(job)
    assert len(results) == 20
    shutil.rmtree(job.output_directory)
    job = workspace.run_job(*command, configuration=configuration, options=["--table", rows, "--adopt"])
    assert read_results(job) == results


def test_replica_sites_are_added_to_a_run_and_removed_again(campaign):
    def resume_job(**settings):
        campaign.workspace.run_metacomm("cancel", "output", timeout=LONG_TIMEOUT)
        campaign.job.wait_for_exit(3, LONG_TIMEOUT)
        campaign.write_configuration(order="id", **settings)
        campaign.job = campaign.repeat_command()
        holders = campaign.wait_for_takeover_availability()["takeover"]["holders"]
        campaign.save_and_record_results()
        return sorted(holder["host"] for holder in holders if holder["role"] == "voter")

    without_sites = {"replica_sites": None, "site_takeover_timeout": None}
    campaign.start_job(**without_sites)
    # Each site has one vote, which goes to the first of its holders that has caught up.
    assert [host.rstrip("0123456789") for host in resume_job()] == ["arm-login", "legacy-login"]
    assert all(host.startswith("home-") for host in resume_job(**without_sites))
    campaign.finish_table_job()


def test_mpi_job_runs_with_replica_sites(campaign):
    source = campaign.workspace.write_file(
        "barrier.c",
        "#include <mpi.h>\n"
        "int main(void) { MPI_Init(0, 0); MPI_Barrier(MPI_COMM_WORLD); return MPI_Finalize(); }",
    )
    program = campaign.workspace.compile_program(source)
    campaign.workspace.run_job(program, configuration=campaign.write_configuration())
    wait_until(lambda: not campaign.workspace.find_live_processes(), description="the exit of all processes")


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"replica_sites": ["home"]}, "is the master's site"),
        ({"replica_sites": ["legacy", "nowhere"]}, 'no site is named "nowhere"'),
        ({"replica_sites": []}, "one or two sites"),
        ({"replica_sites": None}, "site_takeover_timeout: needs replica_sites"),
    ],
)
def test_invalid_replica_sites_are_refused(campaign, settings, message):
    job = campaign.workspace.run_job(
        "true", configuration=campaign.write_configuration(**settings), expected_status=2
    )
    assert message in job.read_output()
