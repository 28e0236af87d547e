"""The operator's settings and the run's input files across the loss of the master's host."""

import hashlib
import random
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from launcher_support import hold_unit
from simulated_hosts import HOSTS, ORIGIN, SimulatedHosts, count_starts
from table_support import format_numbered_table

UNIT_COUNT = 40
COPY_WARNING = "other holders have not confirmed this change"


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), UNIT_COUNT, 1, 4]


def start_job(workspace, program, launcher="ssh", **options):
    hosts = SimulatedHosts(workspace, launcher, program, **options)
    hosts.start()
    hosts.wait_for_takeover_availability(ORIGIN)
    return hosts


def run_steering_command(hosts, command, *arguments):
    return hosts.workspace.run_metacomm(command, hosts.get_output_directory(ORIGIN), *arguments)


def list_queued_commands(hosts):
    return [path for host in HOSTS[-2:] for path in hosts.find_paths(host, "*.command")]


def read_acceptance_id(steering_path):
    """Decodes log/steering of a job without exclusions or retries (docs/internals/log-format.md)."""
    # It is a sequence of varints between a header of 12 bytes and a checksum.
    varints = re.findall(rb"[\x80-\xff]*[\x00-\x7f]", steering_path.read_bytes()[12:-8])
    numbers = [sum((byte & 0x7F) << 7 * index for index, byte in enumerate(varint)) for varint in varints]
    command_count = numbers[0]
    return numbers[command_count + 5]


def expect_uncommitted_pause(hosts):
    directory = hosts.get_output_directory(ORIGIN)
    completed = hosts.workspace.run_metacomm("pause", directory, expected_status=1)
    assert "no master has committed this command" in completed.stderr


@pytest.mark.parametrize("launcher", ["ssh", "manual"])
def test_concurrent_commands_on_all_holders_outlive_the_master(workspace, program, launcher):
    hold_unit(workspace)
    hosts = start_job(workspace, program, launcher)
    names = {host: f"n{index}" for index, host in enumerate([ORIGIN, *HOSTS])}
    with ThreadPoolExecutor(len(names)) as executor:
        for completed in executor.map(
            lambda host: workspace.run_metacomm("exclude", hosts.get_output_directory(host), names[host]),
            names,
        ):
            assert not completed.stderr
    hosts.kill_host(ORIGIN, loses_disk=True)
    master_host = hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    assert hosts.get_status(master_host)["excluded_hosts"] == sorted(names.values())


def test_command_of_a_rebooted_origin_reaches_the_live_master(workspace, program):
    hold_unit(workspace)
    hosts = start_job(workspace, program, "manual")
    hosts.kill_host(ORIGIN)
    hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    assert COPY_WARNING not in run_steering_command(hosts, "pause").stderr
    hosts.wait_for_status(HOSTS[-1], lambda status: status["state"] == "paused")
    workspace.run_metacomm("resume", hosts.get_output_directory(HOSTS[-1]))
    hosts.start_command(ORIGIN)
    hosts.wait_for_following_origin(ORIGIN)
    run_steering_command(hosts, "exclude", "n1")
    assert hosts.get_status(HOSTS[-1])["state"] != "paused"


def test_spares_alone_do_not_confirm_a_steering_command(workspace, program):
    hold_unit(workspace)
    hosts = start_job(workspace, program)
    hosts.wait_for_status(
        ORIGIN, lambda status: "spare" in [holder["role"] for holder in status["takeover"]["holders"]]
    )
    # Both at once, or a spare could replace the first voter while the second one runs.
    hosts.freeze_hosts(*HOSTS[-2:])
    for host in HOSTS[-2:]:
        hosts.kill_host(host)
    expect_uncommitted_pause(hosts)


def test_successor_applies_a_retry_that_the_lost_master_never_read(workspace, program):
    hold_path = hold_unit(workspace, UNIT_COUNT - 1)
    hosts = start_job(workspace, program)
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] == UNIT_COUNT - 1)
    start_count = count_starts(workspace)[7]
    run_steering_command(hosts, "pause")
    hosts.wait_for_status(ORIGIN, lambda status: status["state"] == "paused")
    hosts.get_job(ORIGIN).signal_process("master", signal.SIGSTOP)
    run_steering_command(hosts, "retry", "--units", 7)
    hosts.kill_host(ORIGIN, loses_disk=True)
    hosts.wait_for_status(
        HOSTS[-1], lambda status: (status["state"], status["saved_count"]) == ("paused", UNIT_COUNT - 2)
    )
    hold_path.unlink()
    run_steering_command(hosts, "resume")
    hosts.wait_for_status(HOSTS[-1], lambda status: status["exit_status"] == 0)
    assert count_starts(workspace)[7] > start_count
    assert [row["status"] for row in hosts.get_job(HOSTS[-1]).export_rows()] == ["saved"] * UNIT_COUNT


def test_accepted_changes_outlive_the_master(workspace, program):
    hold_path = hold_unit(workspace)
    hosts = start_job(workspace, program)
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] == UNIT_COUNT - 1)
    run_steering_command(hosts, "cancel")
    wait_until(lambda: not workspace.find_live_processes())
    hosts.program = [program[0], UNIT_COUNT, 2, 4]
    hosts.options = ["--accept-changes"]
    hosts.start()
    hosts.wait_for_status(
        ORIGIN, lambda status: status["revision"] == 2 and status["takeover"]["is_available"]
    )
    # A site that is still in a batch queue needs the acceptance from whichever master admits it.
    paths = [next(hosts.find_paths(host, "replicas/*/steering")) for host in HOSTS[-2:]]
    wait_until(lambda: all(read_acceptance_id(path) != 0 for path in paths))
    hosts.kill_host(ORIGIN, loses_disk=True)
    hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    hold_path.unlink()
    assert hosts.wait_for_status(HOSTS[-1], lambda status: status["exit_status"] == 0)["revision"] == 2
    assert len(hosts.get_job(HOSTS[-1]).export_rows()) == UNIT_COUNT


def test_run_is_refused_if_no_holder_has_the_same_program(workspace, program):
    hold_unit(workspace)
    script = 'case "$METACOMM_RANK@$METACOMM_HOST" in 0@127.0.0.[2-5]) exec "$@"0;; esac; exec "$@"'
    hosts = start_job(workspace, ["sh", "-c", script, "sh", *program], replica_hosts=HOSTS[2:])
    hosts.kill_host(ORIGIN)
    assert "differs from the job" in hosts.wait_for_exit(HOSTS[-1], expected_statuses=(2,))["message"]


def test_status_says_that_the_holders_cannot_read_an_input_file(workspace):
    hold_path = hold_unit(workspace)
    paths = [workspace.write_file(f"rain/{x}.txt", f"rain {x}\n") for x in range(8)]
    table = workspace.write_file("table.csv", "x\n" + "".join(f"{x}\n" for x in range(8)))
    command = ["sh", "-c", f"while test {{x}} = 0 && test -e {hold_path}; do sleep 0.1; done; cat rain.txt"]
    hosts = start_job(workspace, command, options=["--table", table, "--input", "rain/{x}.txt:rain.txt"])
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] == 7)
    moved_path = paths[5].rename(workspace.directory / "moved.txt")
    status = hosts.wait_for_status(ORIGIN, lambda status: "--input" in status["takeover"]["reason"])
    assert not status["takeover"]["is_available"]
    assert f"on host {HOSTS[-1]}, --input of unit 5: rain/5.txt" in status["takeover"]["reason"]
    moved_path.rename(paths[5])
    hosts.wait_for_takeover_availability(ORIGIN)
    hosts.kill_host(ORIGIN, loses_disk=True)
    hold_path.unlink()
    hosts.wait_for_status(HOSTS[-1], lambda status: status["exit_status"] == 0)
    assert [row["stdout"] for row in hosts.get_job(HOSTS[-1]).export_rows()] == [
        f"rain {x}\n" for x in range(8)
    ]


@pytest.mark.parametrize("is_seen_by_holders", [False, True])
def test_input_files_that_are_edited_as_the_origin_dies_do_not_prevent_the_takeover(
    workspace, is_seen_by_holders
):
    row_count, hold_path = 200, hold_unit(workspace)
    paths = [workspace.write_file(f"rain/{x}.txt", f"rain {x}\n") for x in range(row_count)]
    table = workspace.write_file("table.csv", format_numbered_table(row_count))
    command = ["sh", "-c", f"while test {{x}} != 0 && test -e {hold_path}; do sleep 0.1; done; cat rain.txt"]
    hosts = start_job(workspace, command, options=["--table", table, "--input", "rain/{x}.txt:rain.txt"])
    hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] == 1)
    for path in (paths[0], paths[-1]):
        path.write_text("edited\n")
    if is_seen_by_holders:
        # Each holder checks all files again after one was missing.
        moved_path = paths[1].rename(workspace.directory / "moved.txt")
        hosts.wait_for_status(ORIGIN, lambda status: "--input" in status["takeover"]["reason"])
    hosts.kill_host(ORIGIN, loses_disk=True)
    if is_seen_by_holders:
        moved_path.rename(paths[1])
    hold_path.unlink()
    status = hosts.wait_for_exit(HOSTS[-1], (0, 1))
    *rows, last_row = hosts.get_job(HOSTS[-1]).export_rows()
    assert [row["stdout"] for row in rows] == [f"rain {x}\n" for x in range(row_count - 1)]
    # The first master has rarely sent the last member's file before the edit.
    if status["exit_status"] == 0:
        assert last_row["stdout"] == f"rain {row_count - 1}\n"
    else:
        assert f"--input rain/{row_count - 1}.txt was modified after the run started" in last_row["error"]


def finish_job(workspace, program):
    hold_path = hold_unit(workspace)
    hosts = start_job(workspace, program)
    hold_path.unlink()
    hosts.get_job(ORIGIN).wait_for_exit()
    wait_until(lambda: not workspace.find_live_processes())
    return hosts


def adopt_run(hosts):
    hosts.kill_host(ORIGIN, loses_disk=True)
    hosts.options = ["--adopt"]
    job = hosts.start()
    job.wait_for_exit()
    assert len(job.export_rows()) == UNIT_COUNT


def test_empty_directory_adopts_a_run_that_has_ended(workspace, program):
    hosts = finish_job(workspace, program)
    start_count = count_starts(workspace)[7]
    adopt_run(hosts)
    assert count_starts(workspace)[7] == start_count


def test_retry_of_a_stopped_job_outlives_the_output_directory(workspace, program):
    hosts = finish_job(workspace, program)
    start_count = count_starts(workspace)[7]
    assert COPY_WARNING not in run_steering_command(hosts, "retry", "--units", 7).stderr
    adopt_run(hosts)
    assert count_starts(workspace)[7] > start_count


def test_retry_of_a_stopped_job_warns_if_no_replica_answers(workspace, program):
    hosts = finish_job(workspace, program)
    for host in HOSTS:
        hosts.freeze_host(host)
    assert COPY_WARNING in run_steering_command(hosts, "retry", "--units", 7).stderr


def test_replica_of_a_stopped_job_refuses_steering_commands(workspace, program):
    hosts = finish_job(workspace, program)
    [directory] = hosts.find_paths(HOSTS[-1], "holders/*")
    for command, *arguments in (["retry", "--units", 7], ["pause"], ["exclude", "n1"], ["recover"]):
        completed = workspace.run_metacomm(command, directory, *arguments, expected_status=2)
        assert "a replica's copy of a job that is not running" in completed.stderr
    assert not list_queued_commands(hosts)


def test_table_run_outlives_the_only_host_with_its_input_files(workspace):
    row_count, hold_path = 200, hold_unit(workspace)
    terrain = random.Random(0).randbytes(3_500_000)
    private_directory = workspace.directory / "private"
    for x in range(row_count):
        workspace.write_file(f"private/rain/{x}.txt", f"rain {x}\n" * 2000)
    (private_directory / "terrain.bin").write_bytes(terrain)
    # The link leads to the files only in the working directory of the origin's processes.
    (workspace.directory / "inputs").symlink_to("/proc/self/cwd/private")
    table = workspace.write_file("table.csv", format_numbered_table(row_count))
    script = f"while test -e {hold_path}; do sleep 0.1; done; uniq rain.txt; sha256sum < terrain.bin"
    options = ["--table", table, "--input", "inputs/rain/{x}.txt:rain.txt"]
    options += ["--shared-input", "inputs/terrain.bin:terrain.bin"]
    hosts = start_job(workspace, ["sh", "-c", script], options=options)

    hosts.kill_host(ORIGIN, loses_disk=True)
    shutil.rmtree(private_directory)
    second_host = hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    hosts.kill_host(second_host, loses_disk=True)
    survivor = next(host for host in reversed(HOSTS) if host != second_host)
    for host in set(HOSTS) - {second_host}:
        for directory in list(hosts.find_paths(host, "workers/shared-inputs")):
            shutil.rmtree(directory)
    hold_path.unlink()
    hosts.wait_for_exit(survivor)
    digest = hashlib.sha256(terrain).hexdigest()
    assert [row["stdout"] for row in hosts.get_job(survivor).export_rows()] == [
        f"rain {x}\n{digest}  -\n" for x in range(row_count)
    ]


def test_replicas_add_the_inputs_of_appended_rows_to_their_copy(workspace):
    hold_path = hold_unit(workspace)
    for x in range(20):
        workspace.write_file(f"private/{x}.txt", f"rain {x}\n")
    (workspace.directory / "inputs").symlink_to("/proc/self/cwd/private")
    table = workspace.write_file("table.csv", format_numbered_table(10))
    script = f"while test -e {hold_path}; do sleep 0.1; done; cat rain.txt"
    options = ["--table", table, "--input", "inputs/{x}.txt:rain.txt", "--append"]
    hosts = start_job(workspace, ["sh", "-c", script], options=options)
    table.write_text(format_numbered_table(20))
    hosts.start_command(ORIGIN)

    # One batch has the earlier rows, and one the appended rows.
    def has_both_batches(host):
        return len(list(hosts.find_paths(host, "member-inputs/*/*.inputs"))) == 2

    wait_until(lambda: all(map(has_both_batches, HOSTS[-2:])), description="the copies of the inputs")
    hosts.wait_for_status(ORIGIN, lambda status: status["unit_count"] == 20)
    hosts.kill_host(ORIGIN, loses_disk=True)
    shutil.rmtree(workspace.directory / "private")
    hold_path.unlink()
    hosts.wait_for_exit(HOSTS[-1])
    assert [row["stdout"] for row in hosts.get_job(HOSTS[-1]).export_rows()] == [
        f"rain {x}\n" for x in range(20)
    ]
