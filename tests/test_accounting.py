"""Where the workers' time has gone, for each result and for the job."""

import os
import signal
import sys

import pytest
from harness import wait_until
from table_support import format_numbered_table, run_table, start_table

# Row 1 is killed once, after a second. Until then, row 0 keeps the other worker from running a copy.
# Row 2 takes 100 MB.
MEMBER = """
import os, sys, time
row = int(sys.argv[1])
memory = bytearray(b"x") * (100_000_000 if row == 2 else 1)
while row == 0 and not os.path.isdir("/proc/self/root" + sys.argv[2]):
    time.sleep(0.02)
time.sleep(1 if row == 1 else 0.2)
if row == 1 and not os.path.isdir(sys.argv[2]):
    os.mkdir(sys.argv[2])
    os.kill(os.getpid(), 9)
"""


def test_results_and_status_account_for_the_workers_time(workspace):
    command = [sys.executable, "-S", "-c", MEMBER, "{x}", workspace.directory / "was_killed"]
    job = run_table(workspace, format_numbered_table(3), *command)
    rows = job.export_rows("--provenance")
    assert list(rows[0])[-4:] == ["seconds", "attempt_count", "peak_memory_bytes", "restart_count"]
    assert [(row["attempt_count"], row["restart_count"]) for row in rows] == [
        ("1", "0"),
        ("2", "0"),
        ("1", "0"),
    ]
    assert [int(row["peak_memory_bytes"]) > 100_000_000 for row in rows] == [False, False, True]
    seconds = [float(row["seconds"]) for row in rows]
    assert seconds[0] >= 0.2 and seconds[1] >= 1
    assert job.export_dataset()["seconds"].values.tolist() == seconds
    status = job.get_status()
    totals = status["worker_seconds"]
    assert totals == status["sites"][0]["worker_seconds"]
    assert totals["saved"] == pytest.approx(sum(seconds), rel=1e-3)
    assert totals["discarded"] > 0.9 and totals["idle"] > 0
    assert "worker time: " in workspace.run_metacomm("status", "output").stdout


def test_crash_of_the_master_loses_no_discarded_time(workspace):
    # The observer ignores paths below /proc.
    directory = f"/proc/self/root{workspace.directory}"
    script = f"echo {{x}} >> {directory}/starts; until [ -e {directory}/release ]; do sleep 0.1; done"
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}])
    job = start_table(workspace, format_numbered_table(1), "sh", "-c", script, configuration=configuration)
    job.wait_for_status(lambda status: any(unit["age_seconds"] > 3 for unit in status["running_units"]))
    # The report of the worker's death reaches a master that never reads it.
    with job.pause_process("master") as master:
        job.kill_process("worker")
        wait_until(lambda: len((workspace.directory / "starts").read_text().split()) == 2)
        os.kill(master["pid"], signal.SIGKILL)
    workspace.write_file("release", "")
    job.wait_for_exit()
    assert job.get_status()["worker_seconds"]["discarded"] > 2.9


def test_columns_keep_their_names_and_their_text(workspace):
    job = run_table(workspace, "seconds,reach\n7,3.10\n", "true", options=["--text-column", "reach"])
    assert {"seconds", "provenance.seconds"} <= job.export_rows("--provenance")[0].keys()
    dataset = job.export_dataset()
    assert (dataset["seconds"].item(), dataset["reach"].item()) == (7, "3.10")
