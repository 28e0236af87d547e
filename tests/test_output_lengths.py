"""A text or raw output without a `shape` must have one length in all members."""

import pytest
from study_file_support import list_cells, run_study, write_study
from table_support import list_column, run_table

OUTPUTS = [
    "--output-column=v=series.txt",
    "--output-column=v=series.txt,store=site",
    "--output-array=v=series.bin,type=int16",
]


def run_series(workspace, output, lengths, *options, expected_status=0):
    """A file set and the standard output precede the series in each result."""
    script = "seq {n} > series.txt; head -c $((2 * {n})) /dev/zero > series.bin; mkdir d; date | tee d/a d/b"
    table = "n\n" + "".join(f"{length}\n" for length in lengths)
    options = ["--output-file=d=d", output, *options]
    return run_table(workspace, table, "sh", "-c", script, options=options, expected_status=expected_status)


@pytest.mark.parametrize("output", OUTPUTS)
def test_differing_lengths_need_an_open_shape(workspace, output):
    job = run_series(workspace, output, [5, 3, 5], expected_status=1)
    assert "the output v has 3 values in unit 1, but 5 in unit 0" in job.read_output()
    assert "add shape=N" in job.read_output()
    results = job.export_rows("--fields", "v,stdout")
    assert [row["status"] for row in results] == ["saved"] * 3
    job = run_series(workspace, output + ",shape=N", [5, 3, 5])
    assert job.export_rows("--fields", "v,stdout") == results


@pytest.mark.parametrize("output", OUTPUTS)
def test_equal_lengths_need_no_shape(workspace, output):
    run_series(workspace, output, [300_000, 300_000])


def test_declared_length_fails_the_short_member(workspace):
    job = run_series(workspace, OUTPUTS[0] + ",shape=5", [3, 5], expected_status=1)
    assert list_column(job, "status") == ["failed", "saved"]


def test_retry_replaces_the_short_series(workspace):
    script = "seq $((5 - {x} * $(cat cut))) > series.txt"
    options = [OUTPUTS[0], "--shared-input=cut"]
    workspace.write_file("cut", "2")
    job = run_table(workspace, "x\n0\n1\n", "sh", "-c", script, options=options, expected_status=1)
    assert "--units 1`" in job.read_output() and "--accept-changes" in job.read_output()
    workspace.write_file("cut", "0")
    workspace.run_metacomm("retry", "output", "--units", "1")
    job = run_table(workspace, "x\n0\n1\n", "sh", "-c", script, options=[*options, "--accept-changes"])
    assert list_column(job, "v") == ["1 2 3 4 5"] * 2


@pytest.mark.parametrize("store", ["master", "temporary"])
def test_study_keeps_its_results_with_an_open_shape(workspace, store):
    study = f"""
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["sh", "-c", "seq {{x}} > series.txt; date +%N"]
        output_column = ["v=series.txt,store={store}SHAPE"]
        [[stage]]
        name = "b"
        command = ["cat", "{{a.v}}"]
        """
    write_study(workspace, study.replace("SHAPE", ""))
    job = run_study(workspace, expected_status=1)
    assert "the output a.v has 1 values in unit 0, but 3 in unit 2" in job.read_output()
    times = list_cells(job, "a", "stdout")
    write_study(workspace, study.replace("SHAPE", ",shape=N"))
    assert list_cells(run_study(workspace), "a", "stdout") == times
