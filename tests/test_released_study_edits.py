"""The first resume of a study of release 0.5.0 may change it, and keeps the rows that are not concerned."""

import pytest
from released_runs import site_runs
from test_released_site_runs import extract_run


def resume_study(workspace, *options, expected_status=0):
    job = site_runs.start_run(workspace, "study", *options)
    job.wait_for_exit(expected_status)
    return job


@pytest.mark.parametrize("change", ["priority", "stored_study"])
def test_change_that_no_member_receives_repeats_nothing(workspace, change):
    _, stored_rows = extract_run(workspace, "0.5.0", "study", "finished")
    if change == "priority":
        text = site_runs.STUDY.replace('name = "flood"', 'name = "flood"\npriority = "{runoff.peak}"')
        workspace.write_file("study.toml", text)
    else:
        (workspace.directory / "output/table.bin").unlink()
    assert site_runs.export_saved_rows(resume_study(workspace), "study") == stored_rows
    assert (workspace.directory / "control/starts").read_text() == ""


def test_inserted_column_changes_no_stage(workspace):
    """An acceptance would also find that the stored run was in another directory."""
    extract_run(workspace, "0.5.0", "study", "finished")
    lines = (workspace.directory / "rows.csv").read_text().splitlines()
    workspace.write_file("rows.csv", "".join(f"label,{line}\n" for line in lines))
    output = resume_study(workspace, expected_status=2).read_output()
    assert "the rows of the stage runoff" in output
    assert "all its units run again" not in output


def test_append_to_a_year_keeps_the_saved_rows_of_stochastic_stages(workspace):
    """The year's partial needs the deleted depths again, and those need the deleted flows."""
    _, stored_rows = extract_run(workspace, "0.5.0", "study", "finished")
    with (workspace.directory / "rows.csv").open("a") as file:
        file.write(f"{site_runs.ROW_COUNT},3\n")
    rows = site_runs.export_saved_rows(resume_study(workspace, "--append", expected_status=1), "study")
    del stored_rows["annual 3"]
    assert {key: rows[key] for key in stored_rows} == stored_rows
