"""A member's own files reach the model, or the member fails with the cause (docs/table-members.md)."""

import pytest
from table_support import format_numbered_table, list_column, run_table


@pytest.fixture
def model_directory(workspace):
    workspace.write_file("model/in.txt", "base")
    workspace.write_file("model/in.txt.tpl", "{x}")
    workspace.write_file("in.tpl", "{x}")
    workspace.write_file("0.in", "0")
    workspace.write_file("1.in", "1")
    return workspace.directory / "model"


@pytest.mark.parametrize(
    ("options", "script", "unread_file"),
    [
        (["--template", "model/in.txt.tpl"], "cat in.txt; : {x}", "model/in.txt"),
        (["--template", "in.tpl"], "cat in.txt; : {x}", "in"),
        (
            ["--template", "model/in.txt.tpl", "--template", "in.tpl:other"],
            "cat in.txt other",
            "model/in.txt",
        ),
        (["--input", "{unit_id}.in:rain", "--template", "in.tpl:used"], "cat in.txt", "rain"),
    ],
)
def test_model_that_reads_the_base_file_fails(workspace, model_directory, options, script, unread_file):
    options = ["--shared-input", f"{model_directory}:.", *options]
    job = run_table(
        workspace, format_numbered_table(2), "sh", "-c", script, options=options, expected_status=1
    )
    for error in list_column(job, "error"):
        assert f"the model read in.txt but not this member's {unread_file};" in error


def test_command_that_names_the_original_fails(workspace, model_directory):
    options = ["--template", "model/in.txt.tpl"]
    job = run_table(
        workspace, "x\n1\n", "cat", model_directory / "in.txt", options=options, expected_status=1
    )
    assert "but not this member's model/in.txt" in list_column(job, "error")[0]


def test_model_may_read_only_some_of_its_files(workspace, model_directory):
    options = ["--shared-input", f"{model_directory}:.", "--template", "in.tpl:a", "--template", "in.tpl:b"]
    job = run_table(workspace, "x\n1\n", "sh", "-c", "mv a c; cat in.txt c", options=options)
    assert list_column(job, "stdout") == ["base1"]


def test_make_rebuilds_from_a_filled_template(workspace, model_directory):
    workspace.write_file("model/Makefile", "out: in.txt\n\tcp in.txt out\n")
    workspace.write_file("model/out", "base")
    options = ["--shared-input", f"{model_directory}:.", "--template", "in.tpl:in.txt"]
    job = run_table(workspace, format_numbered_table(2), "sh", "-c", "make -s; cat out", options=options)
    assert list_column(job, "stdout") == ["0", "1"]


def test_resume_in_which_make_rebuilds_from_an_edited_source_is_refused(workspace):
    workspace.write_file("model/Makefile", "grid: dem\n\tcp dem grid\n")
    for name in ("dem", "grid"):
        workspace.write_file(f"model/{name}", "1")
    command, options = ["sh", "-c", "make -s; cat grid; : {x}"], ["--shared-input", "model:.", "--append"]
    run_table(workspace, format_numbered_table(2), *command, options=options)
    workspace.write_file("model/dem", "2")
    run_table(workspace, format_numbered_table(4), *command, options=options, expected_status=2)
    job = run_table(workspace, format_numbered_table(4), *command, options=[*options, "--recompute"])
    assert list_column(job, "stdout") == ["2"] * 4


def test_input_below_an_output_directory_is_reported(workspace, model_directory):
    options = ["--shared-input", model_directory.name, "--output-file", "model"]
    job = run_table(workspace, "x\n1\n", "sh", "-c", "mkdir -p model; echo {x} > model/out", options=options)
    assert "in.txt and 1 more, as part of a declared output" in job.read_output()


@pytest.mark.parametrize(
    ("option", "path", "output"),
    [
        ("{x}.in", "{x}.in", "{x}.in"),
        ("{x}.in:./state", "state", "state"),
        ("{x}.in:state{unit_id}", "state{x}", "state{x}"),
        ("{x}.in:run/{x}", "run/{x}", "run"),
    ],
)
def test_input_that_is_also_an_output_reaches_the_model(workspace, model_directory, option, path, output):
    options = ["--input", option, "--output-file", f"state={output}"]
    script = f"mkdir -p run; echo 5 >> {path}; cat {path}"
    job = run_table(workspace, format_numbered_table(2), "sh", "-c", script, options=options)
    assert list_column(job, "stdout") == ["05\n", "15\n"]


def test_table_in_a_shared_directory_may_get_more_rows(workspace):
    options = ["--shared-input", "members.csv", "--append"]
    run_table(workspace, format_numbered_table(1), "echo", "{x}", options=options)
    job = run_table(workspace, format_numbered_table(2), "echo", "{x}", options=options)
    assert list_column(job, "stdout") == ["0\n", "1\n"]
