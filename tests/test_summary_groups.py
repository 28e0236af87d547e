"""The groups of a study's summary: which rows need a key, and what failed rows leave out."""

import netCDF4
import pytest
from study_file_support import run_study, write_study

EVENTS = "year,kind,rate,loss\n2001,a,1,3\n2001,a,1,5\n,b,2,70\n,b,3,80\n2002,a,1,4\n"
EVENT_STAGE = """
    table = "rows.csv"
    allow_failures = true
    [[stage]]
    name = "event"
    command = ["sh", "-c", "[ {loss} -lt 900 ] && echo {loss}"]
    output_column = ["loss=-,shape=scalar"]
    """
SUMMARY = """[[summary]]
    name = "risk"
    field = "event.loss"
    maximum_by = "year"
    weight = "rate"
    """


@pytest.mark.parametrize(
    "keys", [SUMMARY + 'where = ["kind=a"]', 'where = ["kind=a"]\n' + SUMMARY + 'missing_as = "omit"']
)
def test_rows_outside_a_summary_need_no_group(workspace, keys):
    write_study(workspace, EVENT_STAGE + keys, EVENTS)
    with netCDF4.Dataset(run_study(workspace).output_directory / "summaries/risk.nc") as summary:
        assert (summary["loss_maximum"][...], summary["loss_mean"][...]) == (5, 4.5)


def test_row_of_a_summary_needs_a_group(workspace):
    write_study(workspace, EVENT_STAGE + SUMMARY + 'where = ["loss<75"]', EVENTS)
    assert (
        "row 2 has an empty cell in the column year" in run_study(workspace, expected_status=2).read_output()
    )


def test_summary_lists_the_rows_that_derive_from_an_incomplete_group(workspace):
    """The failed event of 2003 would have been skipped anyway."""
    stages = """[[stage]]
    name = "annual"
    group_by = "year"
    where = ["kind=a"]
    command = ["sh", "-c", "echo $#", "sh", "{event.loss}"]
    output_column = ["count=-,shape=scalar"]
    [[stage]]
    name = "cost"
    table = "years.csv"
    join = { annual = "year" }
    command = ["echo", "{annual.count}"]
    output_column = ["cost=-,shape=scalar"]
    [[summary]]
    name = "risk"
    field = "cost.cost"
    """
    workspace.write_file("years.csv", "year\n2003\n2001\n2002\n")
    events = "year,kind,loss\n2001,a,1\n2002,a,2\n2002,a,900\n2003,a,3\n2003,b,900\n"
    write_study(workspace, EVENT_STAGE + stages, events)
    job = run_study(workspace)
    assert "summary risk has 1 rows whose groups leave out failed or blocked rows" in job.read_output()
    workspace.run_metacomm(
        "summarize", "output", "--stage", "cost", "--fields", "cost", "--output", "cost.nc"
    )
    for path in job.output_directory / "summaries/risk.nc", workspace.directory / "cost.nc":
        with netCDF4.Dataset(path) as summary:
            assert summary["incomplete_row"][:].tolist() == [2]
