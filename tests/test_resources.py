"""--cores, --memory, --gpus and --priority of table runs (docs/resources.md)."""

import fcntl
import sys

import pytest
from harness import wait_until
from resource_support import (
    measure_peaks,
    read_events,
    write_host_configuration,
    write_recording_member,
    write_rows,
)

TABLE = ["--table", "rows.csv"]
# It prints its limit, after it has held `size` MiB for long enough to be measured.
ALLOCATING_MEMBER = """import os, sys, time
data = b"x" * (int(sys.argv[1]) << 20)
limit = int(os.environ.get("METACOMM_MEMORY", sys.argv[2])) >> 20
time.sleep(60 if limit < int(sys.argv[1]) else 0.1)
print(limit, end="")
"""


def test_members_get_their_resources_and_no_host_is_oversubscribed(workspace):
    rows = [
        {"cores": 1 + row % 4, "gib": 1 + row % 7, "gpus": row % 5 // 3 * (1 + row % 2)} for row in range(60)
    ]
    rows[7] = {"cores": 6, "gib": 1, "gpus": 0}
    write_rows(workspace, rows)
    write_recording_member(workspace)
    configuration = write_host_configuration(
        workspace,
        {"count": 2, "cores": 4, "memory": "8GiB", "gpus": 2},
        {"count": 1, "cores": 6, "memory": "8GiB"},
    )
    options = [*TABLE, "--cores", "{cores}", "--memory", "{gib}GiB", "--gpus", "{gpus}"]
    job = workspace.run_job("./member.sh", "0.1", configuration=configuration, options=options)
    job.verify_results()
    events = read_events(workspace)
    assert {event.unit_id for event in events} == set(range(len(rows)))
    for event in events:
        row = rows[event.unit_id]
        assert (event.core_count, event.thread_count) == (row["cores"], row["cores"])
        assert (event.memory_size, len(event.gpus)) == (row["gib"] << 30, row["gpus"])
    for site, core_count in (("s0", 4), ("s1", 6)):
        peak_core_count, peak_memory_size = measure_peaks(e for e in events if e.host.startswith(site))
        assert peak_core_count == core_count
        assert peak_memory_size <= 8 << 30


def test_member_without_options_has_the_cores_of_its_worker(workspace):
    write_rows(workspace, [{"x": 0}])
    write_recording_member(workspace)
    hosts = {"count": 1, "cores": 4, "gpus": 2}
    configuration = workspace.write_configuration(
        [{"name": "s", "cores_per_worker": 2, "emulate_hosts": hosts}]
    )
    job = workspace.run_job("./member.sh", "0", configuration=configuration, options=TABLE)
    assert job.export_rows()[0]["stdout"] == "0 s-0 2 2 0 [0,1]"


def test_higher_priority_starts_first(workspace):
    priorities = [0, -1, 5, 0, 2, 5, -3, 2, 0, 9]
    write_rows(workspace, [{"urgency": priority} for priority in priorities])
    write_recording_member(workspace)
    workspace.run_job("./member.sh", "0.15", options=[*TABLE, "--workers", "1", "--priority", "{urgency}"])
    order = [event.unit_id for event in read_events(workspace) if event.kind == "start"]
    assert order[: len(priorities)] == sorted(range(len(priorities)), key=lambda row: -priorities[row])


@pytest.mark.parametrize(
    ("option", "cell"),
    [
        ("cores", "0"),
        ("cores", "1.5"),
        ("memory", "8 GB!"),
        ("memory", "8"),
        ("gpus", "-1"),
        ("nodes", "two"),
    ],
)
def test_bad_cell_is_refused_with_its_row_and_column(workspace, option, cell):
    valid_cell = "1GiB" if option == "memory" else "1"
    write_rows(workspace, [{"x": 0, "need": valid_cell}, {"x": 1, "need": cell}])
    job = workspace.run_job("true", options=[*TABLE, f"--{option}", "{need}"], expected_status=2)
    assert "rows.csv:3: row " in job.read_output()
    assert f"column 2 (need): --{option}: " in job.read_output()
    assert not (job.output_directory / "log").exists()


def test_member_that_fits_no_host_fails_with_its_needs(workspace):
    write_rows(workspace, [{"cores": 2, "gpus": 0}, {"cores": 5, "gpus": 0}, {"cores": 1, "gpus": 1}])
    configuration = write_host_configuration(
        workspace, {"count": 1, "cores": 2, "memory": "1GiB"}, {"count": 1, "cores": 4, "memory": "2GiB"}
    )
    options = [*TABLE, "--cores", "{cores}", "--gpus", "{gpus}"]
    job = workspace.run_job("true", configuration=configuration, options=options, expected_status=1)
    assert [row["status"] for row in job.export_rows()] == ["saved", "failed", "failed"]
    failures = workspace.run_metacomm("failures", "output").stdout
    assert "it needs 5 cores, and the largest host has 4 cores and 2 GiB" in failures
    assert "it needs 1 core and 1 GPU, and the largest host has 4 cores and 2 GiB, and no GPU" in failures


def test_member_is_repeated_with_more_memory_up_to_the_largest_host(workspace):
    write_rows(workspace, [{"size": size} for size in (10, 100, 280, 400)])
    workspace.write_file("member.py", ALLOCATING_MEMBER)
    configuration = write_host_configuration(
        workspace, {"count": 1, "cores": 4, "memory": "320MiB"}, max_attempts=1
    )
    job = workspace.run_job(
        *(sys.executable, "member.py", "{size}", "0"),
        configuration=configuration,
        options=[*TABLE, "--memory", "64MiB"],
        expected_status=1,
    )
    assert [row["stdout"] for row in job.export_rows()] == ["64", "128", "320", ""]
    assert (
        "needs more than the 320 MiB of the largest host"
        in workspace.run_metacomm("failures", "output").stdout
    )


def test_undeclared_member_that_exceeds_its_host_moves_to_a_larger_one(workspace):
    write_rows(workspace, [{"size": 300}] * 3)
    workspace.write_file("member.py", ALLOCATING_MEMBER)
    # Without a limit, only the larger host lets it end.
    workspace.write_file(
        "member.sh",
        f"#!/bin/sh\n[ $METACOMM_SITE = s0 ] && limit=0 || limit={1 << 30}\n"
        f'exec {sys.executable} member.py "$1" $limit\n',
        0o755,
    )
    configuration = write_host_configuration(
        workspace,
        {"count": 1, "cores": 2, "memory": "200MiB"},
        {"count": 1, "cores": 1, "memory": "1GiB"},
        max_attempts=1,
    )
    job = workspace.run_job(
        "./member.sh", "{size}", configuration=configuration, options=[*TABLE, "--shared-input", "member.py"]
    )
    assert all(int(row["stdout"]) > 300 for row in job.export_rows())


def test_resume_may_change_the_resources(workspace):
    write_rows(workspace, [{"x": row} for row in range(2)])
    configuration = write_host_configuration(workspace, {"count": 1, "cores": 2})
    run_options = {"configuration": configuration}
    workspace.run_job("echo", "{x}", options=[*TABLE, "--cores", "3"], expected_status=1, **run_options)
    workspace.run_metacomm("retry", "output")
    job = workspace.run_job(
        "echo", "{x}", options=[*TABLE, "--cores", "2", "--memory", "1GiB"], **run_options
    )
    assert [row["stdout"].strip() for row in job.export_rows()] == ["0", "1"]


def test_resume_refuses_results_that_depend_on_the_thread_count(workspace):
    configuration = write_host_configuration(workspace, {"count": 1, "cores": 2})
    command = ["sh", "-c", "echo $((1000 * OMP_NUM_THREADS + {x}))"]
    write_rows(workspace, [{"x": row} for row in range(2)])
    workspace.run_job(*command, configuration=configuration, options=[*TABLE, "--cores", "1"])
    write_rows(workspace, [{"x": row} for row in range(4)])
    job = workspace.start_job(
        *command, configuration=configuration, options=[*TABLE, "--cores", "2", "--append"]
    )
    assert job.process.wait(60) != 0
    assert "OMP_NUM_THREADS" in job.read_output()
    assert [row["stdout"].strip() for row in job.export_rows() if row["status"] == "saved"] == [
        "1000",
        "1001",
    ]


def test_prioritize_reorders_a_running_job_and_the_status_shows_why_members_wait(workspace):
    write_rows(workspace, [{"year": 1990 + row} for row in range(12)])
    write_recording_member(workspace)
    configuration = write_host_configuration(workspace, {"count": 1, "cores": 2, "memory": "4GiB", "gpus": 1})
    with workspace.write_file("gate", "").open() as gate:
        fcntl.flock(gate, fcntl.LOCK_EX)
        options = [*TABLE, "--gpus", "1", "--memory", "1GiB"]
        job = workspace.start_job("./member.sh", "0.15", configuration=configuration, options=options)
        status = job.wait_for_status(
            lambda status: (
                status["sites"]
                and [units["unit_count"] for units in status["sites"][0]["waiting_classes"]] == [11]
            )
        )
        used_amounts = {"used_core_count": 1, "used_memory_bytes": 1 << 30, "used_gpu_count": 1}
        assert used_amounts.items() <= status["sites"][0]["resources"].items()
        text = workspace.run_metacomm("status", "output").stdout
        assert "site s0 uses 1 of 2 cores, 1.1 GB of 4.3 GB of memory, 1 of 1 GPUs" in text
        assert "11 members with 1 core, 1 GiB and 1 GPU wait for a free GPU" in text
        workspace.run_metacomm("prioritize", "output", "--units", "1-2", "--priority", "-1")
        workspace.run_metacomm("prioritize", "output", "--units", "7", "--priority", "9")
        workspace.run_metacomm("prioritize", "output", "--where", "year>=2000", "--priority", "5")
        # The site has its new order once the master has had two further reports.
        for _ in range(2):
            contact_time = job.get_status()["sites"][0]["last_contact_at"]
            job.wait_for_status(
                lambda status, time=contact_time: status["sites"][0]["last_contact_at"] > time + 0.5
            )
    job.wait_for_exit()
    order = [event.unit_id for event in read_events(workspace) if event.kind == "start"]
    assert order == [0, 7, 10, 11, 3, 4, 5, 6, 8, 9, 1, 2]


def test_prioritize_applies_to_a_stopped_job(workspace):
    write_rows(workspace, [{"x": row} for row in range(5)])
    write_recording_member(workspace)
    options = [*TABLE, "--workers", "1"]
    with workspace.write_file("gate", "").open() as gate:
        fcntl.flock(gate, fcntl.LOCK_EX)
        job = workspace.start_job("./member.sh", "0.15", options=options)
        wait_until(lambda: read_events(workspace), description="the first member")
        workspace.run_metacomm("cancel", "output")
        job.process.wait(60)
    workspace.run_metacomm("prioritize", "output", "--units", "3", "--priority", "1")
    workspace.run_job("./member.sh", "0.15", options=options)
    assert [event.unit_id for event in read_events(workspace) if event.kind == "end"] == [3, 0, 1, 2, 4]


@pytest.mark.parametrize(
    ("source", "compiler"),
    [
        ("declared_resources.c", "mpicc"),
        ("declared_resources.cc", "mpicxx"),
        ("declared_resources.f90", "mpifort"),
    ],
)
def test_make_input_declares_resources(workspace, source, compiler):
    program = workspace.compile_program(f"programs/{source}", "-fopenmp", compiler=f"{compiler}.metacomm")
    configuration = write_host_configuration(
        workspace, {"count": 1, "cores": 1}, {"count": 1, "cores": 4, "gpus": 1}
    )
    job = workspace.run_job(program, configuration=configuration)
    assert [int(list(row.values())[2]) for row in job.export_rows()] == [1 + row % 4 for row in range(20)]
