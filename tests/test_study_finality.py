"""A saved row of a study changes only through a command that covers it."""

import pytest
from study_file_support import list_cells, run_study, write_study

STUDY = """
    table = "rows.csv"
    [[stage]]
    name = "event"
    command = ["sh", "-c", "date +%N; echo LOG > log; VALUE > flow"]
    output_column = ["peak=flow,shape=scalar"]
    output_file = ["flow=flow,store=temporary", "log=log,store=temporary"]
    [[stage]]
    name = "annual"
    group_by = "year"
    command = ["cat", "{event.flow}"]
    """
RANDOM_VALUE = "od -An -N3 -tu4 /dev/urandom"
ROWS = "year,x\n2001,1\n2001,2\n2002,3\n"


def write_events(workspace, value, rows=ROWS):
    write_study(workspace, STUDY.replace("VALUE", value).replace("LOG", "$(date +%N)"), rows)


def check_groups(job):
    peaks = list_cells(job, "event", "peak")
    groups = [cell.split() for cell in list_cells(job, "annual", "stdout")]
    assert [list(map(float, group)) for group in groups] == [
        [float(peaks[row]) for row in rows] for rows in ([0, 1, 3], [2])
    ]
    assert set(list_cells(job, "event", "status") + list_cells(job, "annual", "status")) == {"saved"}


def test_append_restores_deleted_data_and_keeps_the_standard_output(workspace):
    write_events(workspace, "echo {x}")
    outputs = list_cells(run_study(workspace), "event", "stdout")
    write_events(workspace, "echo {x}", ROWS + "2001,4\n")
    job = run_study(workspace, "--append")
    assert list_cells(job, "event", "stdout")[:3] == outputs
    check_groups(job)


@pytest.mark.parametrize("has_side_effects", [False, True])
def test_append_that_cannot_restore_data_names_the_option_that_replaces_it(workspace, has_side_effects):
    value = RANDOM_VALUE + (f" | tee {workspace.directory}/note{{x}}" if has_side_effects else "")
    write_events(workspace, value)
    peaks = list_cells(run_study(workspace), "event", "peak")
    write_events(workspace, value, ROWS + "2001,4\n")
    job = run_study(workspace, "--append", expected_status=1)
    assert "row 0 of stage event" in job.read_output()
    assert "repeat the command with --accept-changes" in job.read_output()
    # This discards only failures.
    workspace.run_metacomm("retry", "output")
    job = run_study(workspace, "--append", expected_status=1)
    assert list_cells(job, "event", "peak")[:3] == peaks
    assert list_cells(job, "event", "status")[:3] == ["saved"] * 3
    job = run_study(workspace, "--append", "--accept-changes")
    assert list_cells(job, "event", "peak")[2] == peaks[2]
    check_groups(job)
