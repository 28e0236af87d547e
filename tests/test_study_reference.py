"""Whole studies equal the reference implementation, under faults, retries, edits and appends."""

import fcntl
import os
import shutil

import pytest
from harness import DEFAULT_TIMEOUT, Job, wait_until
from random_studies import (
    REFERENCE_DIRECTORY,
    RandomStudy,
    compare_with_reference,
    format_table,
    run_reference,
)

# STUDY_SEEDS=100-140 runs other seeds.
FIRST_SEED, END_SEED = map(int, os.environ.get("STUDY_SEEDS", "0-3").split("-"))
SEEDS = range(FIRST_SEED, END_SEED)
LINK = {"delay": "5ms", "bandwidth": "100Mbit/s"}


def start_study(workspace, *options):
    arguments = ["run", "--study", "study.toml", "--config", "job.toml", "--output", "output", *options]
    return Job(workspace, workspace.directory / "output", workspace.start_command("metacomm", *arguments))


def check_study(workspace, *options):
    expected_status = run_reference(workspace)
    job = start_study(workspace, *options)
    job.wait_for_exit(expected_status, timeout=3 * DEFAULT_TIMEOUT)
    compare_with_reference(job)
    return job


def write_faults(workspace, faults, seed=0):
    text = f"seed = {seed}\n" + "".join(format_table("fault", fault) for fault in faults)
    return workspace.write_file("faults.toml", text)


@pytest.mark.parametrize("allows_failures", [True, False])
def test_example(workspace, allows_failures):
    shutil.copytree(REFERENCE_DIRECTORY / "example", workspace.directory, dirs_exist_ok=True)
    if not allows_failures:
        text = (workspace.directory / "study.toml").read_text()
        workspace.write_file("study.toml", text.replace("allow_failures = true", ""))
    workspace.write_three_site_configuration(emulate=LINK, max_attempts=1)
    job = check_study(workspace)

    status = job.get_status()
    assert status["state"] == ("complete" if allows_failures else "failed")
    sky = status["stages"][1]
    assert (sky["name"], sky["row_count"], sky["saved_count"], sky["failed_count"]) == ("sky", 10, 9, 1)


@pytest.mark.parametrize("seed", SEEDS)
def test_random_study_after_a_retry_an_edit_and_an_append(workspace, seed):
    study = RandomStudy(workspace, seed)
    workspace.write_three_site_configuration(max_attempts=1)
    fcntl.flock(study.failure_lock, fcntl.LOCK_EX)
    job = check_study(workspace)
    fcntl.flock(study.failure_lock, fcntl.LOCK_UN)
    if job.get_status()["failed_count"] > 0:
        workspace.run_metacomm("retry", "output")
    workspace.run_metacomm("retry", "output", "--stage", "stage1", "--units", "0-3")
    check_study(workspace)
    study.edit_rows_and_stage()
    check_study(workspace, "--accept-changes")
    study.append_rows(4)
    check_study(workspace, "--append")


@pytest.mark.parametrize("seed", SEEDS)
def test_random_study_under_kills_and_cuts(workspace, seed):
    RandomStudy(workspace, 1000 + seed, row_count=40, delay=0.2)
    workspace.write_three_site_configuration(emulate=LINK, reissue_timeout="4s")
    faults = [
        {"at": "5%", "action": "kill", "role": "worker", "repeat": 3, "interval": "20%"},
        {"at": "15%", "action": "cut", "site": "legacy", "duration": "12s"},
        {"at": "30%", "action": "kill", "role": "master", "repeat": 2, "interval": "35%"},
        {"at": "45%", "action": "kill", "role": "gateway", "site": "arm"},
    ]
    check_study(workspace, "--faults", write_faults(workspace, faults, seed)).verify_results()


@pytest.mark.parametrize("seed", SEEDS[:2])
@pytest.mark.parametrize(
    "victim", [{"role": "site", "site": "far"}, {"role": "master_host"}], ids=["site", "master"]
)
def test_random_study_while_hosts_are_erased(workspace, seed, victim):
    RandomStudy(workspace, 2000 + seed, row_count=40, stores=["temporary"], delay=0.2)
    sites = [{"name": name, "emulate_hosts": {"count": 1, "cores": 2}} for name in ("home", "near", "far")]
    workspace.write_configuration(sites, reissue_timeout="4s")
    faults = [{"at": "25%", "action": "kill", "erase": True, "duration": "8s"} | victim]
    check_study(workspace, "--faults", write_faults(workspace, faults))


@pytest.mark.parametrize("seed", SEEDS[:2])
def test_random_study_with_a_retry_and_an_append_while_it_runs(workspace, seed):
    study = RandomStudy(workspace, 3000 + seed, row_count=30, delay=0.2)
    workspace.write_three_site_configuration(emulate=LINK)
    fcntl.flock(study.slowdown_lock, fcntl.LOCK_EX)
    job = start_study(workspace)
    job.wait_for_saved_count(15)
    workspace.run_metacomm("pause", "output")
    fcntl.flock(study.slowdown_lock, fcntl.LOCK_UN)
    workspace.run_metacomm("retry", "output", "--stage", "stage0", "--units", "0-2")
    study.append_rows(6)
    appending_job = start_study(workspace, "--append")
    wait_until(lambda: "rows now" in appending_job.read_output() or job.process.poll() is not None)
    workspace.run_metacomm("resume", "output")
    assert run_reference(workspace) == 0
    for started_job in (job, appending_job):
        started_job.wait_for_exit(timeout=3 * DEFAULT_TIMEOUT)
    compare_with_reference(job)
