"""`--input` and large shared inputs, from the master's host to the members at other sites."""

import hashlib
import os
import random
import re

import pytest
from harness import DEFAULT_TIMEOUT, wait_until
from table_support import format_numbered_table, list_column, run_table, start_table


def write_random_file(workspace, name, size):
    """Returns the line that sha256sum prints for it as its standard input."""
    contents = random.Random(name).randbytes(size)
    workspace.write_file(name, contents)
    return hashlib.sha256(contents).hexdigest() + "  -\n"


def write_remote_configuration(workspace, home_worker_count=0, **emulation):
    sites = [{"name": "home", "workers": home_worker_count}, {"name": "far", "workers": 2}]
    return workspace.write_configuration(
        sites, [{"sites": ["home", "far"], "emulate": emulation or {"delay": "5ms"}}]
    )


def get_far_site(status):
    return next((site for site in status["sites"] if site["name"] == "far"), {})


def kill_far_gateways(job):
    processes = wait_until(lambda: (found := job.find_processes("gateway", site="far"))[1:] and found)
    for process in processes:
        job.kill_process("gateway", site="far", pid=process["pid"])


def test_files_and_directories_of_a_member(workspace):
    for name in ("dry", "wet"):
        workspace.write_file(f"cases/{name}/data/rain", name)
        workspace.write_file(f"cases/{name}/run", "#!/bin/sh\ncat data/rain wind/* level; ls\n", 0o755)
        (workspace.directory / f"cases/{name}/empty").mkdir()
    for unit_id in range(2):
        workspace.write_file(f"wind/{unit_id}", f" {unit_id} ")
    workspace.write_file("level", "shared\n")
    options = ["--input", "cases/{name}:.", "--input", "wind/{unit_id}", "--shared-input", "level"]
    settings = {"options": options, "configuration": write_remote_configuration(workspace)}
    job = run_table(workspace, "name\ndry\nwet\n", "sh", "run", **settings)
    listing = "data\nempty\nlevel\nrun\nwind\n"
    assert list_column(job, "stdout") == [f"dry 0 shared\n{listing}", f"wet 1 shared\n{listing}"]
    assert "identical" in workspace.run_metacomm("rerun", "output", 1).stderr


def test_directory_with_a_table_bin_of_its_own_is_staged(workspace):
    workspace.write_file("model/soil/table.bin", "lookup")
    job = run_table(workspace, "x\n1\n", "sh", "-c", "cat soil/*", options=["--shared-input", "model:."])
    assert list_column(job, "stdout") == ["lookup"]


def test_file_of_many_rows_is_shared(workspace):
    """400 members would need 200 MB, which this link cannot carry before the timeout."""
    digests = [write_random_file(workspace, f"rain/{storm}", 500_000) for storm in range(2)]
    storms = [0] * 397 + [1] * 3
    configuration = write_remote_configuration(workspace, bandwidth="20Mb/s")
    command = ["sh", "-c", "sha256sum < rain; echo changed > rain"]
    for options in ([], ["--append"]):
        table = "storm\n" + "".join(f"{storm}\n" for storm in storms)
        options += ["--input", "rain/{storm}:rain"]
        job = run_table(workspace, table, *command, options=options, configuration=configuration)
        assert list_column(job, "stdout") == [digests[storm] for storm in storms]
        stored_names = {path.name for path in (job.output_directory / "shared-inputs").iterdir()}
        assert stored_names == {digests[storm].split()[0] for storm in (0, 1) if storms.count(storm) > 4}
        storms += [1] * 5
    assert "identical" in workspace.run_metacomm("rerun", "output", 100).stderr


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (["--input", "rain/{x}"], "--input of unit 1: rain/1: No such file"),
        (["--input", "rain/{y}"], "no column 'y'"),
        (["--input", "rain/0:../{x}"], "not the relative path"),
        (["--input", "rain/0:{x}", "--input", "rain/0:0"], "two files have the target 0"),
        (["--input", "large:{x}"], "the limit is 250 MiB"),
    ],
)
def test_invalid_input_starts_nothing(workspace, options, expected_text):
    workspace.write_file("rain/0", "1")
    with (workspace.directory / "large").open("wb") as file:
        file.truncate(300 << 20)
    job = run_table(workspace, format_numbered_table(2), "echo", "{x}", options=options, expected_status=2)
    assert expected_text in job.read_output()
    assert not job.output_directory.exists()


def test_input_that_changes_during_the_run_fails_only_its_member(workspace):
    for unit_id in range(3):
        workspace.write_file(f"rain/{unit_id}", "old")
    arguments = (workspace, "x\n1\n2\n3\n", "cat", "rain")
    options = ["--input", "rain/{unit_id}:rain"]
    configuration = workspace.write_configuration([{"name": "home", "workers": 0}])
    job = start_table(*arguments, options=options, configuration=configuration)
    job.wait_for_status(lambda status: status["state"] in ("running", "stalled"))
    workspace.write_file("rain/2", "newer")
    program = (job.output_directory / "table_program").read_text().split()
    workspace.start_command("metacomm", "worker", "--job", "output", "--site", "home", "--", *program)
    assert job.process.wait(DEFAULT_TIMEOUT) == 1
    assert list_column(job, "stdout") == ["old", "old", ""]
    assert "--input rain/2 was modified after the run started" in list_column(job, "error")[2]

    workspace.run_metacomm("retry", job.output_directory)
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}])
    job = run_table(*arguments, options=options, configuration=configuration)
    assert list_column(job, "stdout") == ["old", "old", "newer"]


def test_modified_inputs_are_not_blamed_on_workers_without_a_canary(workspace):
    """No input is left unmodified, not even that of a saved member with which a worker could be tested."""
    member_count = 300
    paths = [workspace.write_file(f"rain/{index}", f"old {index}") for index in range(member_count)]
    gate = workspace.directory / "gate"
    script = f"sleep 0.2; [ {{x}} = 0 ] || until [ -e {gate} ]; do sleep 0.02; done; cat rain"
    arguments = (workspace, format_numbered_table(member_count), "sh", "-c", script)
    options = ["--input", "rain/{x}:rain"]
    # Members take at least 0.2 s, so the site gets few inputs in advance.
    configuration = workspace.write_configuration([{"name": "home", "workers": 2}], site_autonomy="1s")
    job = start_table(*arguments, options=options, configuration=configuration)
    job.wait_for_saved_count(1)
    for path in paths:
        path.write_text("modified")
    for process in wait_until(lambda: (found := job.find_processes("gateway"))[1:] and found):
        job.kill_process("gateway", pid=process["pid"])
    gate.touch()
    job.wait_for_exit(expected_status=1)
    rows = job.export_rows()
    assert len(rows) == member_count
    for index, row in enumerate(rows):
        if row["stdout"] != f"old {index}":
            assert row["error"].endswith(f"--input rain/{index} was modified after the run started")
    assert rows[0]["stdout"] == "old 0"
    assert rows[-1]["error"]


@pytest.mark.parametrize("has_hung_disk", [False, True])
def test_cut_site_works_from_its_disks_after_its_gateways_restart(workspace, has_hung_disk):
    member_count = 60
    expected = [write_random_file(workspace, f"rain/{index}", 50_000) for index in range(member_count)]
    gate, trace = workspace.directory / "gate", workspace.write_file("trace", "")
    script = f"[ {{x}} -lt 6 ] || until [ -e {gate} ]; do sleep 0.02; done; "
    script += f"echo {{x}} >> {trace}; sha256sum < rain"
    settings = {
        "options": ["--input", "rain/{x}:rain"],
        "configuration": write_remote_configuration(workspace),
    }
    job = start_table(workspace, format_numbered_table(member_count), "sh", "-c", script, **settings)

    def are_inputs_spooled(index):
        directory = job.output_directory / f"gateways/far-{index}/inputs"
        ranges = [re.fullmatch(r"\w+-(\d+)-(\d+)-\d+", path.name) for path in directory.glob("*")]
        units = {unit for match in ranges if match for unit in range(int(match[1]), int(match[2]))}
        # The files of the first members may vanish meanwhile.
        paths = [directory / match[0] for match in ranges if match and int(match[2]) > 6]
        times = [path.stat().st_mtime_ns for path in paths]
        checkpoint = directory / "pending"
        is_current = checkpoint.exists() and checkpoint.stat().st_mtime_ns >= max(times, default=0)
        return units >= set(range(6, member_count)) and is_current

    wait_until(lambda: are_inputs_spooled(0) and are_inputs_spooled(1), description="the spooled inputs")
    workspace.run_metacomm("testbed", "cut", "output", "far")
    # Opening a named pipe blocks, as on a hung disk. Gateway 0 wins the first election.
    paths = (job.output_directory / "gateways/far-0/inputs").glob("*-*-*-*") if has_hung_disk else []
    pipe_paths = [path for path in paths if int(path.name.split("-")[2]) > 6]
    for path in pipe_paths:
        path.unlink()
        os.mkfifo(path)
    kill_far_gateways(job)
    for entry in job.find_processes("worker", site="far"):
        job.kill_process("worker", pid=entry["pid"])
    gate.touch()
    wait_until(lambda: len(set(trace.read_text().split())) == member_count, description="every member")
    for path in pipe_paths:
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        path.unlink(missing_ok=True)
        os.close(descriptor)
    workspace.run_metacomm("testbed", "heal", "output", "far")
    job.wait_for_exit()
    assert list_column(job, "stdout") == expected


def test_shared_input_resumes_and_shows_its_progress(workspace):
    size = 24_000_000
    expected = write_random_file(workspace, "forcing", size)
    settings = {
        "options": ["--shared-input", "forcing"],
        "configuration": write_remote_configuration(workspace, bandwidth="40Mbit/s"),
    }
    command = ["sh", "-c", "sha256sum < forcing"]
    job = start_table(workspace, format_numbered_table(4), *command, **settings)

    def wait_for_received_size(minimum_size):
        job.wait_for_status(
            lambda status: get_far_site(status).get("received_shared_input_bytes", 0) > minimum_size
        )

    wait_for_received_size(2_000_000)
    workspace.run_metacomm("testbed", "cut", "output", "far")
    assert (
        "of 24.0 MB of shared inputs"
        in workspace.run_metacomm("status", "output", expected_status=None).stdout
    )
    stored_paths = list(job.output_directory.glob("gateways/far-*/shared-inputs/*"))
    workspace.write_file("forcing", bytes(size))
    kill_far_gateways(job)
    job.kill_process("worker", site="far")
    job.kill_process("master")
    assert max(path.stat().st_size for path in stored_paths) > 2_000_000
    workspace.run_metacomm("testbed", "heal", "output", "far")
    job.wait_for_exit()
    assert list_column(job, "stdout") == [expected] * 4
    assert "identical" in workspace.run_metacomm("rerun", "output", 1).stderr


def test_run_does_not_wait_for_a_site_that_lacks_the_shared_input(workspace):
    expected = write_random_file(workspace, "forcing", 20_000_000)
    configuration = write_remote_configuration(workspace, 1, bandwidth="200kbit/s")
    settings = {"options": ["--shared-input", "forcing"], "configuration": configuration}
    job = run_table(workspace, format_numbered_table(20), "sh", "-c", "sha256sum < forcing", **settings)
    assert list_column(job, "stdout") == [expected] * 20
