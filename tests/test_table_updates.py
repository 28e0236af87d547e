"""Only a master with the recovered log replaces a table, or discards its results."""

import shutil

from table_support import list_column, run_table

COMMAND = ["sh", "-c", "printf %s:%s {x} $$"]


def list_values(job):
    return [output.partition(":")[0] for output in list_column(job, "stdout")]


def test_refused_resume_keeps_the_table_of_the_results(workspace):
    options = ["--shared-input", "rain"]
    command = ["sh", "-c", "printf %s {x}; wc -c < rain"]
    rain = workspace.write_file("rain", "1" * 100_000)
    job = run_table(workspace, "x\n1\n2\n", *command, options=options)
    stored_inputs = set((job.output_directory / "shared-inputs").glob("[0-9a-f]*"))
    for size in (100_001, 100_002):
        rain.write_text("1" * size)
        run_table(workspace, "x\n1\n2\n", *command, options=options, expected_status=2)
        assert "identical" in workspace.run_metacomm("rerun", "output", 0, "--directory", size).stderr

    run_table(workspace, "x\n1\n2\n", *command, options=[*options, "--recompute"])
    assert len(stored_inputs) == 1 and not stored_inputs.pop().exists()
    assert not (job.output_directory / "table.previous").exists()
    assert "identical" in workspace.run_metacomm("rerun", "output", 0).stderr


def test_table_that_the_log_does_not_describe_shows_no_changed_rows(workspace):
    job = run_table(workspace, "x\n1\n2\n", *COMMAND)
    shutil.copytree(job.output_directory / "log", workspace.directory / "first_log")
    run_table(workspace, "x\n1\n3\n", *COMMAND, options=["--accept-changes"])
    shutil.rmtree(job.output_directory / "log")
    shutil.copytree(workspace.directory / "first_log", job.output_directory / "log")
    workspace.run_metacomm("recover", "output")

    job = run_table(workspace, "x\n1\n3\n", *COMMAND, options=["--accept-changes"], expected_status=2)
    assert "the changed rows are unknown" in job.read_output()
    assert list_values(run_table(workspace, "x\n1\n3\n", *COMMAND, options=["--recompute"])) == ["1", "3"]


def test_added_input_option_keeps_the_results_of_unchanged_files(workspace):
    for name in ("rain/1", "rain/2", "roughness"):
        workspace.write_file(name, name[-1])
    options = ["--input", "rain/{x}:rain.txt"]
    command = ["sh", "-c", "printf %s:%s $(cat rain.txt) $$"]
    first_outputs = list_column(run_table(workspace, "x\n1\n2\n", *command, options=options), "stdout")
    workspace.write_file("rain/2", "20")
    options += ["--input", "roughness", "--accept-changes"]
    job = run_table(workspace, "x\n1\n2\n", *command, options=options)
    assert list_values(job) == ["1", "20"] and list_column(job, "stdout")[0] == first_outputs[0]


def test_recompute_needs_no_difference_and_its_repetition_resumes(workspace):
    first_outputs = list_column(run_table(workspace, "x\n1\n2\n", *COMMAND), "stdout")
    job = run_table(workspace, "x\n1\n2\n", *COMMAND, options=["--recompute"])
    second_outputs = list_column(job, "stdout")
    assert set(first_outputs).isdisjoint(second_outputs) and "warning" not in job.read_output()

    job = run_table(workspace, "x\n1\n2\n", *COMMAND, options=["--recompute"])
    assert list_column(job, "stdout") == second_outputs and "--revision 2" in job.read_output()

    job = run_table(workspace, "x\n1\n2\n", *COMMAND, options=["--recompute"], environment={"SCALE": "2"})
    assert set(second_outputs).isdisjoint(list_column(job, "stdout")) and job.get_status()["revision"] == 3
