"""Filters and summaries where names, types, units or coordinates could be mistaken for each other."""

import sys

import pytest
import xarray
from table_support import list_column, run_table

WRITE_GRID = """
import sys, xarray
coordinates = {"y": [0.0, 1.0], "x": [0.0, 1.0]}
grid = xarray.DataArray([[1.0, 2], [3, 4]], coordinates, name="q", attrs={"units": "m"})
eval(sys.argv[1]).to_netcdf("grid.nc")
"""


def run_grid_members(workspace, second_expression):
    workspace.write_file("write_grid.py", WRITE_GRID)
    table = f"expression\ngrid\n{second_expression}\n"
    options = ["--output-array", "q=grid.nc"]
    return run_table(workspace, table, sys.executable, "write_grid.py", "{expression}", options=options)


def summarize_field(job, field, *options):
    job.workspace.run_metacomm("summarize", "output", "--field", field, "--output", "summary.nc", *options)
    return xarray.load_dataset(job.workspace.directory / "summary.nc")


@pytest.mark.parametrize(
    ("expression", "expected_text"),
    [
        ("grid.assign_attrs(units='mm')", 'unit 1 has the units "mm", but unit 0 has the units "m"'),
        ("grid[::-1]", "units 0 and 1 differ in the coordinate q.y"),
        ("grid.T", "dimension_names x/y"),
    ],
)
def test_summary_refuses_members_whose_elements_differ_in_meaning(workspace, expression, expected_text):
    job = run_grid_members(workspace, expression)
    arguments = ["summarize", "output", "--field", "q", "--output", "summary.nc"]
    assert expected_text in workspace.run_metacomm(*arguments, expected_status=2).stderr
    assert summarize_field(job, "q", "--units", 0).q_mean.values.tolist() == [[1, 2], [3, 4]]
    assert summarize_field(job, "q", "--by-position").q_count.values.tolist() == [[2, 2], [2, 2]]


def test_summary_of_different_units_has_no_units(workspace):
    job = run_grid_members(workspace, "grid.assign_attrs(units='ft')")
    assert "units" not in summarize_field(job, "q", "--by-position").q_mean.attrs
    assert summarize_field(job, "q", "--by-position", "--units", 1).q_mean.units == "ft"


def test_summary_accepts_a_member_that_ends_early(workspace):
    job = run_grid_members(workspace, "grid[:1]")
    assert summarize_field(job, "q").q_count.values.tolist() == [[2, 2], [1, 1]]


def test_export_does_not_give_a_transposed_member_the_dimensions_of_another(workspace):
    dataset = run_grid_members(workspace, "grid.T").export_dataset()
    assert dataset.q.dims == ("realization", "q_index0", "q_index1")
    assert dataset.q_dimension_names.values.tolist() == ["y/x", "x/y"]


def test_value_that_was_rounded_to_a_threshold_equals_it(workspace):
    options = ["--output-column", "depth=-,shape=scalar,precision=0.1"]
    job = run_table(workspace, "x\n0.3\n0.6\n0.7\n", "echo", "{x}", options=options)
    assert list_column(job, "x", "--where", "depth<=0.3") == ["0.3"]
    summary = summarize_field(job, "depth", "--exceedance", "0.3,0.6,0.7,0.69")
    assert summary.depth_exceedance_count.values.tolist() == [2, 1, 0, 1]


def test_filters_never_guess_a_name_or_a_type(workspace):
    options = ["--output-column", "k=-,shape=scalar"]
    table = "k,x,date\n1,9,2020-01-02\n9,1,2021-01-02\n"
    job = run_table(workspace, table, "echo", "{x}", options=options)
    assert list_column(job, "unit_id", "--where", "result.k>5") == ["0"]
    assert list_column(job, "unit_id", "--where", "parameter.k>5") == ["1"]
    assert list_column(job, "unit_id", "--lowest", 1, "--by", "x") == ["1"]
    for arguments, expected_text in [
        (["--where", "k>5"], "write parameter.k or result.k"),
        (["--where", "date>=2020"], "no numbers"),
        (["--where", "x=True"], "only numbers"),
        (["--highest", 1, "--by", "date"], "'2020-01-02' is not a number"),
        (["--output", "members.csv"], "is the table of this run"),
    ]:
        assert (
            expected_text in workspace.run_metacomm("export", "output", *arguments, expected_status=2).stderr
        )
