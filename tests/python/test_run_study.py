"""`metacomm.run_study`, and `metacomm.open` of a stage."""

from study_file_support import prepare_failing_study

SCRIPT = """
import pathlib, pickle, pytest, xarray, metacomm

with pytest.raises(metacomm.RefusedError, match="absent.toml"):
    metacomm.run_study("absent.toml", output="output")
with pytest.raises(metacomm.UnitsFailedError, match="1 rows of the stage a") as failure:
    metacomm.run_study("study.toml", output="output", config="job.toml")
assert list(failure.value.failures) == [2]
with pytest.raises(ValueError, match="a, b"):
    metacomm.open("output")
results = pickle.loads(pickle.dumps(metacomm.open("output", stage="b")))
assert (results.unit_count, results.saved_count, results.is_complete) == (4, 2, False)
assert (list(results.skipped_units), list(results.blocked_units)) == ([0], [2])
assert results["y"][:].tolist() == [None, 20, None, 40]
assert results["log"][3] == b"4\\n"
with pytest.raises(metacomm.Error, match="unit 0 is skipped"):
    results["y"][0]
assert list(results.to_pandas().status) == ["skipped", "saved", "blocked", "saved"]
assert list(results.to_xarray().status.values) == [2, 0, 3, 0]
with pytest.raises(metacomm.RefusedError, match="skipped row 0"):
    results.summarize("y")
assert results.summarize("y", missing_as="omit")["mean"] == 30

study = pathlib.Path("study.toml")
study.write_text("allow_failures = true\\n" + study.read_text())
output = metacomm.run_study("study.toml", output="output", config="job.toml")
assert list(metacomm.open(output, stage="a").failures) == [2]
"""


def test_python_runs_and_opens_a_study(workspace, python):
    prepare_failing_study(workspace)
    workspace.run_command(python, "-c", SCRIPT)
