"""What a study leaves after a failure, a cancellation or an edit: attempts, maps, blobs and reports."""

import fcntl

import netCDF4
import pytest
from harness import wait_until
from study_file_support import list_cells, run_study, start_study, write_study

# `read` records its executions, waits for the lock on `gate` if x is 8, and fails if x is 9.
STUDY = """
    table = "rows.csv"
    [[stage]]
    name = "make"
    command = ["sh", "-c", "echo {x} {x} > depth; echo {x} > data"]
    output_column = ["depth=depth,shape=2,store=STORE"]
    output_file = ["data=data,store=STORE"]
    [[stage]]
    name = "read"
    command = ["./read", "{make.data}"]
    shared_input = ["read"]
    output_column = ["value=-,shape=scalar"]
    [[summary]]
    name = "total"
    field = "make.depth"
    """
READER = """#!/bin/sh
x=$(cat "$1")
echo $x >> DIRECTORY/executions
[ $x != 8 ] || flock --shared DIRECTORY/gate true
[ $x != 9 ] && echo $x
"""


@pytest.fixture
def gate(workspace):
    with workspace.write_file("gate", "").open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield file


def write_files(workspace, values, store="temporary"):
    workspace.write_file("read", READER.replace("DIRECTORY", str(workspace.directory)), 0o755)
    (workspace.directory / "executions").touch()
    write_study(workspace, STUDY.replace("STORE", store), "x\n" + "".join(f"{x}\n" for x in values))


def list_executions(workspace):
    return (workspace.directory / "executions").read_text().split()


def list_blobs(workspace):
    return sorted(workspace.directory.glob(f"**/*-????????????????/[0-9]*/*-{'?' * 32}-*"))


def read_total(workspace):
    with netCDF4.Dataset(workspace.directory / "output/summaries/total.nc") as summary:
        return summary["depth_sum"][0]


def cancel_at_gate(workspace, job):
    wait_until(lambda: "8" in list_executions(workspace))
    workspace.run_metacomm("cancel", "output")
    job.wait_for_exit(3)


def test_failure_is_confirmed_although_the_inputs_of_the_latest_success_are_deleted(workspace):
    """The site's canary is then row 2 of `read`: all readers follow `make`, and are shorter."""
    write_files(workspace, [0, 1, 2, 9])
    text = STUDY.partition("[[summary]]")[0].replace("STORE", "temporary")
    text = text.replace('> data"]', '> data; sleep 0.5; echo {x}"]')
    text = text.replace('["depth=', '["size=-,shape=scalar", "depth=')
    workspace.write_file("study.toml", text + 'highest = { count = 3, by = ["make.size"] }\n')
    wait = f"while [ $x = 9 ] && ls {workspace.directory}/output/stores/*/0/2-*; do sleep 0.1; done\n"
    reader = workspace.directory / "read"
    reader.write_text(reader.read_text().replace("[ $x != 9 ]", wait + "[ $x != 9 ]"))
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], max_attempts=2)
    job = run_study(workspace, configuration=configuration, expected_status=1)
    assert list_cells(job, "read", "status") == ["skipped", "saved", "saved", "failed"]
    assert 2 <= list_executions(workspace).count("9") < 12  # An unconfirmed failure is one of 12 losses.
    assert "failed, in stage read: 1 (unit ids 3)" in job.verify_results(1).stdout


@pytest.mark.parametrize("store", ["master", "temporary"])
def test_summary_of_an_earlier_run_does_not_outlast_a_cancelled_one(workspace, gate, store):
    write_files(workspace, [1, 2], store)
    run_study(workspace)
    assert read_total(workspace) == 3
    write_files(workspace, [1, 2, 8], store)
    job = start_study(workspace, "--append")
    cancel_at_gate(workspace, job)
    assert not (job.output_directory / "summaries/total.nc").exists()
    assert "missing, in stage read: 1 (unit ids 2)" in job.verify_results(1).stdout
    fcntl.flock(gate, fcntl.LOCK_UN)
    run_study(workspace).verify_results()
    assert read_total(workspace) == 11


def test_run_without_work_deletes_the_garbage_of_an_earlier_one(workspace, gate):
    write_files(workspace, [8])
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 2}]
    links = [{"sites": ["home", "away"], "emulate": {"delay": "100ms"}}]
    configuration = workspace.write_configuration(sites, links)
    job = start_study(workspace, configuration=configuration)
    wait_until(lambda: "8" in list_executions(workspace))
    (path,) = workspace.directory.glob("output/stores/away-*/0/0-*-0-*")
    contents = path.read_bytes()
    fcntl.flock(gate, fcntl.LOCK_UN)
    job.wait_for_exit()
    assert list_blobs(workspace) == []
    path.write_bytes(contents)  # As if that run had been cancelled before the deletion.
    run_study(workspace, configuration=configuration)
    assert list_blobs(workspace) == []


def test_lost_fields_are_those_of_current_results(workspace):
    write_files(workspace, [1, 2, 3], "site")
    run_study(workspace)
    write_files(workspace, [1, 5, 3], "site")
    run_study(workspace, "--accept-changes")
    workspace.run_metacomm("verify", "output", "--stored-fields")
    assert "No unit is retried" in workspace.run_metacomm("retry", "output", "--lost-fields").stdout
    max(list_blobs(workspace), key=lambda path: int(path.name.partition("-")[0])).unlink()
    report = workspace.run_metacomm("verify", "output", "--stored-fields", expected_status=1).stdout
    assert "replaces, in stage make: 1 (unit ids 1)" in report


def test_run_warns_of_a_summary_that_omits_rows_or_has_none(workspace):
    text = """
        table = "rows.csv"
        allow_failures = true
        [[stage]]
        name = "make"
        command = ["sh", "-c", "[ {x} != 2 ] && echo {x}"]
        output_column = ["value=-,shape=scalar"]
        [[summary]]
        name = "all"
        field = "make.value"
        [[summary]]
        name = "high"
        field = "make.value"
        where = ["x>3"]
        """
    write_study(workspace, text)
    job = run_study(workspace)
    assert "summary all leaves out 1 failed or blocked rows" in job.read_output()
    assert "summary high has no file" in job.read_output()
    assert [path.name for path in job.output_directory.glob("summaries/*")] == ["all.nc"]


def test_fields_of_an_abandoned_site_are_lost_although_its_store_is_readable(workspace):
    write_files(workspace, [1, 2], "site")
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 2}]
    run_study(workspace, configuration=workspace.write_configuration(sites))
    workspace.run_metacomm("drain", "output", "--site", "away", "--abandon")
    sites[0]["workers"] = 2
    configuration = workspace.write_configuration(sites)
    run_study(workspace, configuration=configuration)
    assert workspace.run_metacomm("retry", "output", "--lost-fields").stdout.startswith("2 saved")
    run_study(workspace, configuration=configuration)
    workspace.run_metacomm("verify", "output", "--stored-fields")
    assert read_total(workspace) == 3
