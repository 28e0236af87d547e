"""The option --stage of the commands that read or steer a study."""

import fcntl
import json

import xarray
from study_file_support import list_cells, prepare_failing_study, run_study, start_study, write_study


def test_commands_take_the_rows_of_a_stage(workspace):
    configuration = prepare_failing_study(workspace)
    job = run_study(workspace, configuration=configuration, expected_status=1)
    assert list_cells(job, "a", "status") == ["saved", "saved", "failed", "saved"]
    assert list_cells(job, "b", "status") == ["skipped", "saved", "blocked", "saved"]
    assert list_cells(job, "b", "y") == ["", "20", "", "40"]
    assert list_cells(job, "b", "unit_id", "--status", "blocked") == ["2"]
    assert list_cells(job, "b", "unit_id", "--where", "x<3") == ["0", "1"]
    assert list_cells(job, "b", "unit_id", "--highest", 1, "--by", "y") == ["3"]
    dataset = job.export_dataset("--stage", "b")
    assert list(dataset.status.values) == [2, 0, 3, 0]
    assert dataset.status.flag_meanings.split()[2:4] == ["skipped", "blocked"]
    assert list(dataset.y.fillna(-1).values) == [-1, 20, -1, 40]
    assert "units" not in dataset.y.attrs
    for options in ([], ["--stage", "c"]):
        assert (
            "--stage, or stage= in Python: a, b"
            in workspace.run_metacomm("export", "output", *options, expected_status=2).stderr
        )

    workspace.run_metacomm("extract", "output", "--stage", "b", "--output", "files")
    paths = (workspace.directory / "files").glob("*/log.txt")
    assert {path.parent.name: path.read_text() for path in paths} == {"1": "2\n", "3": "4\n"}
    arguments = ["summarize", "output", "--stage", "b", "--field", "y", "--output", "summary.nc"]
    assert "skipped row 0" in workspace.run_metacomm(*arguments, expected_status=2).stderr
    workspace.run_metacomm(*arguments, "--missing-as", "omit")
    assert xarray.load_dataset(workspace.directory / "summary.nc")["y_mean"] == 30

    text = workspace.run_metacomm("failures", "output").stdout
    assert "Stage a: 1 of 4 units failed." in text
    assert "Stage b: 0 of 4 units failed, and earlier failures block 1." in text
    [group] = json.loads(workspace.run_metacomm("failures", "output", "--stage", "a", "--json").stdout)
    assert (group["stage"], group["units"], group["example"]["parameters"]) == ("a", "2", {"x": "3"})

    completed = workspace.run_metacomm("rerun", "output", 3, "--stage", "b")
    assert (completed.stdout, "identical" in completed.stderr) == ("40\n", True)
    assert (
        "is blocked" in workspace.run_metacomm("rerun", "output", 2, "--stage", "b", expected_status=2).stderr
    )

    workspace.run_metacomm("retry", "output", "--units", 1, expected_status=2)
    assert "No unit" in workspace.run_metacomm("retry", "output", "--stage", "b").stdout
    assert (
        "1 saved and 0 failed"
        in workspace.run_metacomm("retry", "output", "--stage", "b", "--units", "0-1").stdout
    )
    assert "0 saved and 1 failed" in workspace.run_metacomm("retry", "output", "--stage", "a").stdout
    workspace.write_file("broken", "")
    job = run_study(workspace, configuration=configuration)
    assert list_cells(job, "b", "y") == ["", "20", "30", "40"]
    job.verify_results()


def test_stage_of_a_table_run_is_refused(workspace):
    workspace.write_file("rows.csv", "x\n1\n")
    workspace.run_job("echo", "{x}", options=["--table", "rows.csv", "--workers", 1])
    assert (
        "is no study" in workspace.run_metacomm("export", "output", "--stage", "a", expected_status=2).stderr
    )


def test_row_that_a_provisional_result_skips_is_provisional(workspace):
    gate = workspace.write_file("gate", "").open()
    fcntl.flock(gate, fcntl.LOCK_EX)
    text = f"""
        table = "rows.csv"
        [[stage]]
        name = "make"
        command = ["sh", "-c", "echo {{x}} | tee data"]
        output_column = ["peak=-,shape=scalar"]
        output_file = ["data=data,store=temporary"]
        [[stage]]
        name = "read"
        where = ["x>1"]
        highest = {{ count = 1, by = ["make.peak"] }}
        command = ["flock", "--shared", "{gate.name}", "cat", "{{make.data}}"]
        """
    write_study(workspace, text)
    job = start_study(workspace)
    job.wait_for_status(lambda status: any(unit["stage"] == "read" for unit in status["running_units"]))
    assert list_cells(job, "read", "status") == ["skipped", "provisional"]
    assert list_cells(job, "read", "x", "--status", "skipped") == ["1"]
    gate.close()
    job.wait_for_exit()
    assert list_cells(job, "read", "status") == ["skipped", "skipped", "saved"]
