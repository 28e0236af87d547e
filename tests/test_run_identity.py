"""Runs that share a job directory, the path of an output directory, or a file system without global locks."""

import contextlib
import os
import shutil
import signal
import time

import psutil
import pytest
from harness import Job, wait_until
from launcher_support import assign_ports, finish_job, hold_unit, wait_for_workers
from simulated_hosts import stop_processes

UNIT_COUNT = 40


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), UNIT_COUNT, 1, 4]


@pytest.fixture
def other_program(program):
    """The same types and unit count, with another argument."""
    return [program[0], UNIT_COUNT, 2, 4]


def take_started_units(workspace):
    """Returns the ids of the units that have run since the previous call."""
    path = workspace.directory / "starts"
    lines = path.read_text().splitlines() if path.exists() else []
    path.write_text("")
    return {int(line.split()[0]) for line in lines}


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def resume_processes(processes):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()


def describe_ssh_site(workspace, name, **settings):
    command = workspace.write_file("mock_ssh", '#!/bin/sh\nfor word; do :; done\nexec sh -c "$word"\n', 0o755)
    site = {"name": name, "launcher": "ssh", "ssh_command": [command], "hosts": ["n1", "n2"]}
    return site | {"address": "127.0.0.1", "directory": workspace.directory / "remote"} | settings


def create_job_directory(workspace, sites, links=(), **settings):
    configuration = workspace.write_configuration(assign_ports(sites), links, **settings)
    workspace.run_metacomm("init", "--config", configuration, "--job", "job")


@pytest.fixture
def start_ssh_run(workspace):
    """Starts runs of one job directory, whose replicas and gateways keep their data in remote/."""
    create_job_directory(workspace, [describe_ssh_site(workspace, "cluster")])
    return lambda program, output, *options: workspace.start_job(
        *program, output=output, options=["--job", "job", *options]
    )


def test_reused_job_directory_starts_a_new_run_and_keeps_the_old_one(
    workspace, start_ssh_run, program, other_program
):
    refused_job = start_ssh_run(program, "early", "--adopt")
    refused_job.wait_for_exit(2)
    assert "found no run" in refused_job.read_output()
    start_ssh_run(program, "first").wait_for_exit()
    wait_until(lambda: not workspace.find_live_processes())
    take_started_units(workspace)
    first_files = read_files(workspace.directory / "remote")

    start_ssh_run(other_program, "second").wait_for_exit()
    assert take_started_units(workspace) == set(range(UNIT_COUNT))
    assert first_files.items() <= read_files(workspace.directory / "remote").items()

    shutil.rmtree(workspace.directory / "first")
    adopting_job = start_ssh_run(program, "third", "--adopt")
    adopting_job.wait_for_exit()
    adopting_job.verify_results()
    assert take_started_units(workspace) == set()

    start_ssh_run(program, "fourth").wait_for_exit()
    assert take_started_units(workspace) == set(range(UNIT_COUNT))


def test_other_experiment_is_refused_and_does_not_disturb_a_live_run(
    workspace, start_ssh_run, program, other_program
):
    hold_path = hold_unit(workspace)
    job = start_ssh_run(program, "first")
    job.wait_for_saved_count(1)
    processes = job.wait_for_status(lambda status: len(status["processes"]) == 7)["processes"]
    other_job = start_ssh_run(other_program, "second")
    other_job.wait_for_exit(2)
    assert "is live on host" in other_job.read_output()
    assert job.get_status()["processes"] == processes
    finish_job(job, hold_path)


def test_spooled_results_of_an_earlier_run_are_not_delivered(workspace):
    sites = [{"name": "home", "workers": 0}, describe_ssh_site(workspace, "away")]
    create_job_directory(workspace, sites, [{"sites": ["home", "away"], "emulate": {"delay": "1ms"}}])
    script = '#!/bin/sh\ntouch "{0}/started"\nwhile [ -e "{0}/hold-0" ]; do sleep 0.05; done\nprintf $1\n'
    workspace.write_file("member", script.format(workspace.directory), 0o755)
    options = ["--job", "job", "--table", "table.csv"]

    hold_path = hold_unit(workspace)
    workspace.write_file("table.csv", "x\n1\n2\n")
    job = workspace.start_job("./member", "{x}", options=options)
    wait_until((workspace.directory / "started").exists)
    workspace.run_metacomm("testbed", "cut", "output", "away")
    hold_path.unlink()
    wait_until(lambda: list(workspace.directory.glob("remote/**/*.spool")))
    workspace.run_metacomm("cancel", "output")
    job.wait_for_exit(3)

    shutil.rmtree(job.output_directory)
    workspace.write_file("table.csv", "x\n101\n102\n")
    job = workspace.run_job("./member", "{x}", options=options)
    assert [row["stdout"] for row in job.export_rows()] == ["101", "102"]


@pytest.fixture
def start_manual_run(workspace):
    """Starts each role of two manual sites, and returns the job and the commands other than the master."""
    site = {"launcher": "manual", "address": "127.0.0.1", "gateways": 1}
    sites = [site | {"name": "home", "workers": 0}, site | {"name": "away", "workers": 2}]
    create_job_directory(workspace, sites, log_replicas=2)

    def start(program, output, *options):
        roles = [["gateway", "--site", "home"], ["gateway", "--site", "away"]]
        roles += [["replica", "--index", 0], ["replica", "--index", 1]]
        roles += [["worker", "--site", "away", "--count", 2, "--", *program]]
        roles += [["master", "--output", output, *options, "--", *program]]
        commands = [workspace.start_command("metacomm", role, "--job", "job", *rest) for role, *rest in roles]
        return Job(workspace, workspace.directory / output, commands.pop()), commands

    return start


def test_manual_processes_follow_the_run_of_their_master(workspace, start_manual_run, program, other_program):
    def run_manually(*arguments):
        job, _ = start_manual_run(*arguments)
        job.wait_for_exit()
        job.verify_results()
        workspace.kill_live_processes()
        return take_started_units(workspace)

    assert run_manually(program, "first") == set(range(UNIT_COUNT))
    first_log = (workspace.directory / "job/data/replicas/0/0000000000000000.log").read_bytes()
    assert run_manually(other_program, "second") == set(range(UNIT_COUNT))
    assert (workspace.directory / "job/data/replicas/0/0000000000000000.log").read_bytes() == first_log
    assert run_manually(other_program, "third", "--adopt") == set()
    assert run_manually(program, "first") == set()


def remove_tree(directory):
    """The job's writes can make an attempt fail."""
    wait_until(lambda: shutil.rmtree(directory, ignore_errors=True) or not directory.exists())


def remove_contents(directory):
    for path in list(directory.iterdir()):
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def rename_directory(directory):
    directory.rename(directory.with_name("renamed"))


def test_removal_cancels_the_run_on_every_host(workspace, start_ssh_run, program):
    hold_path = hold_unit(workspace)
    job = start_ssh_run(program, "output")
    job.wait_for_saved_count(UNIT_COUNT // 2)
    added_workers = workspace.start_command("metacomm", "worker", "--job", "output", "--", *program)
    wait_for_workers(job, 3)
    remove_tree(job.output_directory)
    job.wait_for_exit(3)
    assert "the output directory was removed" in job.read_output()
    assert added_workers.wait(120) == 3
    wait_until(lambda: not workspace.find_live_processes())
    assert not job.output_directory.exists()

    take_started_units(workspace)
    finish_job(start_ssh_run(program, "output"), hold_path)
    assert take_started_units(workspace) == set(range(UNIT_COUNT))


def test_removal_stops_manual_sites(workspace, start_manual_run, program):
    job, commands = start_manual_run([program[0], 100_000, 10, 4], "output")
    job.wait_for_saved_count(10)
    remove_tree(job.output_directory)
    job.wait_for_exit(3)
    assert [command.wait(120) for command in commands] == [3] * len(commands)
    assert not job.output_directory.exists()


@pytest.mark.parametrize("release_path", [remove_tree, remove_contents, rename_directory])
def test_old_job_touches_nothing_of_a_new_job_at_its_path(workspace, program, release_path):
    """The old job is stopped while the new one runs, so that all its remaining work comes afterwards."""
    hold_path = hold_unit(workspace, UNIT_COUNT)
    options = ["--workers", 2]
    old_job = workspace.start_job(program[0], 100_000, 1, 4, options=options)
    old_job.wait_for_saved_count(10)
    wait_for_workers(old_job, 2)
    old_worker_pid = old_job.wait_for_process("worker")["pid"]
    old_processes = workspace.find_live_processes()
    for process in old_processes:
        process.suspend()
    release_path(old_job.output_directory)
    new_job = workspace.run_job(*program, options=options)
    wait_until(lambda: set(workspace.find_live_processes()) <= set(old_processes))
    new_files = read_files(new_job.output_directory)

    hold_path.unlink()
    os.kill(old_worker_pid, signal.SIGKILL)
    resume_processes(old_processes)
    old_job.wait_for_exit(3)
    wait_until(lambda: not workspace.find_live_processes())
    assert read_files(new_job.output_directory) == new_files
    new_job.verify_results()
    if release_path is rename_directory:
        workspace.run_metacomm("export", "renamed", "--output", "renamed.csv")


@pytest.fixture
def simulate_host(workspace, compile_program):
    """Returns the environment of a host with the given lock behaviour; see programs/lock_shim.c."""
    library = compile_program("programs/lock_shim.c", "-shared", "-fPIC", "-ldl", compiler="cc")
    variables = {"LD_PRELOAD": str(library), "SHIM_PATH": str(workspace.directory.resolve())}
    return lambda mode, index: variables | {"SHIM_MODE": mode, "SHIM_HOST_INDEX": str(index)}


@pytest.mark.parametrize("mode", ["noflock", "localflock"])
def test_second_host_is_refused_while_any_owner_lives(workspace, program, simulate_host, mode):
    def start_on_host(index):
        return workspace.start_job(*program, options=["--workers", 2], environment=simulate_host(mode, index))

    def check_refusal(index):
        job = start_on_host(index)
        job.wait_for_exit(2)
        assert "on host host1" in job.read_output()

    hold_path = hold_unit(workspace)
    job = start_on_host(1)
    supervisor_pid = job.wait_for_saved_count(1)["supervisor"]["pid"]
    check_refusal(1)
    check_refusal(2)
    job.process.kill()
    check_refusal(2)
    os.kill(supervisor_pid, signal.SIGKILL)
    check_refusal(2)
    job = start_on_host(1)
    wait_until(lambda: "reattached" in job.read_output())
    workspace.run_metacomm("pause", "output", environment=simulate_host(mode, 2))
    workspace.run_metacomm("resume", "output", environment=simulate_host(mode, 1))
    finish_job(job, hold_path)
    start_on_host(2).wait_for_exit()


def test_second_host_takes_over_from_a_frozen_one_which_then_writes_nothing(
    workspace, program, simulate_host
):
    def start_on_host(index):
        environment = simulate_host("localflock", index)
        return workspace.start_job(*program, options=["--workers", 2], environment=environment)

    hold_path = hold_unit(workspace)
    first_job = start_on_host(1)
    first_job.wait_for_saved_count(UNIT_COUNT // 2)
    frozen_processes = stop_processes(workspace.find_live_processes)
    start_time = time.monotonic()
    second_job = start_on_host(2)
    finish_job(second_job, hold_path)
    assert time.monotonic() - start_time > 15, "the locks were taken before their timeout"

    log_files = read_files(second_job.output_directory / "log")
    resume_processes(frozen_processes)
    first_job.wait_for_exit(3)
    wait_until(lambda: not workspace.find_live_processes())
    assert read_files(second_job.output_directory / "log") == log_files
    assert second_job.get_status()["state"] == "complete"


def test_stale_file_handles_are_opened_again(workspace, program, compile_program):
    library = compile_program("programs/stale_handles.c", "-shared", "-fPIC", compiler="cc")
    workspace.environment["LD_PRELOAD"] = str(library)
    job = workspace.run_job(*program, options=["--workers", 2])
    status = job.get_status()
    assert (status["state"], status["saved_count"], status["exit_status"]) == ("complete", UNIT_COUNT, 0)
    assert "Stale" not in "".join(path.read_text() for path in job.output_directory.glob("logs/*"))


def test_empty_directories_that_a_removed_run_has_left_are_no_foreign_files(workspace):
    options = {"options": ["--workers", 1, "--table", workspace.write_file("rows.csv", "x\n1\n")]}
    foreign_path = workspace.write_file("output/run/code/model.c", "")
    assert "has not written" in workspace.run_job("echo", "{x}", expected_status=2, **options).read_output()
    foreign_path.unlink()
    (workspace.directory / "output/workers/environments").mkdir(parents=True)
    workspace.run_job("echo", "{x}", **options).verify_results()
