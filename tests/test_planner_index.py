"""A study's master and its readers get the same from the planner's index as from the log."""

import fcntl
import shutil

from harness import DEFAULT_TIMEOUT, wait_until
from study_file_support import list_cells, run_study, start_study, write_study

ROW_COUNT = 60
# A block of the index is due after 64 MiB of the log. Each result of `make` has fragments, and row 7 fails.
STUDY = """
    table = "rows.csv"
    allow_failures = true
    [[stage]]
    name = "make"
    command = ["sh", "-c", "[ {x} != 7 ] && head -c 2500000 /dev/urandom > large && echo {x} | tee data"]
    output_column = ["value=-,shape=scalar"]
    output_file = ["data=data,store=temporary", "large=large"]
    [[stage]]
    name = "select"
    where = ["make.value>LIMIT"]
    highest = { count = 2, by = ["make.value"], group_by = "year" }
    command = ["sh", "-c", "[ {x} -lt 50 ] || flock --shared GATE_PATH true; cat {make.data}"]
    output_column = ["value=-,store=temporary"]
    [[summary]]
    name = "total"
    field = "select.value"
    statistics = ["sum"]
    missing_as = "omit"
    """


def write_files(workspace, limit):
    text = STUDY.replace("LIMIT", str(limit)).replace("GATE_PATH", str(workspace.directory / "gate"))
    write_study(workspace, text, "x,year\n" + "".join(f"{row},{row // 10}\n" for row in range(ROW_COUNT)))


def check_statuses(job, limit):
    assert list_cells(job, "make", "status", "--fields", "value") == [
        "failed" if row == 7 else "saved" for row in range(ROW_COUNT)
    ]
    statuses = list_cells(job, "select", "status")
    assert [row for row in range(ROW_COUNT) if statuses[row] == "saved"] == [
        row for row in range(limit + 1, ROW_COUNT) if row % 10 >= 8
    ]


def test_index_changes_no_result(workspace):
    write_files(workspace, 0)
    index_path = workspace.directory / "output/log/planner_index"
    configuration = workspace.write_configuration([{"name": "here", "workers": 4}])
    with workspace.write_file("gate", "").open() as gate:
        fcntl.flock(gate, fcntl.LOCK_EX)
        job = start_study(workspace, configuration=configuration)
        wait_until(lambda: index_path.exists() and index_path.stat().st_size > 0, timeout=3 * DEFAULT_TIMEOUT)
        job.kill_process("master")
    job.wait_for_exit(timeout=3 * DEFAULT_TIMEOUT)
    check_statuses(job, 0)
    contents = index_path.read_bytes()
    for damaged_contents in (b"", contents[:-1], contents[:100] + bytes(8) + contents[108:]):
        index_path.write_bytes(damaged_contents)
        check_statuses(job, 0)

    # The index has the outcomes of the earlier condition.
    index_path.write_bytes(contents)
    write_files(workspace, 18)
    check_statuses(run_study(workspace, "--accept-changes", configuration=configuration), 18)
    assert index_path.read_bytes() != contents

    # A reader does not read the records that the index has.
    shutil.copytree(workspace.directory / "output", workspace.directory / "copy")
    with next((workspace.directory / "copy/log").glob("0*.log")).open("r+b") as segment:
        segment.seek(1 << 20)
        segment.write(bytes(64))
    arguments = ["export", "copy", "--stage", "select"]
    workspace.run_metacomm(*arguments)
    (workspace.directory / "copy/log/planner_index").unlink()
    assert "damaged" in workspace.run_metacomm(*arguments, expected_status=1).stderr
