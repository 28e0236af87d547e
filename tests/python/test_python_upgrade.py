"""The calls of a run that release 0.3.0 has begun are converted once, and then match by the current rules."""

import tarfile

import pytest
from released_runs import converted_runs


@pytest.fixture
def resume_run(workspace, python):
    with tarfile.open(converted_runs.ARCHIVE_PATH) as archive:
        archive.extractall(workspace.directory)
    converted_runs.write_sources(workspace)

    def resume(*arguments, expected_status=0, **environment):
        command = python, "script.py", "pool", *arguments
        return workspace.run_command(*command, environment=environment, expected_status=expected_status)

    return resume


def test_stored_calls_are_matched_after_one_conversion(workspace, resume_run):
    expected_output = (workspace.directory / "expected_output").read_text()
    # The stored run has the digest of another machine's interpreter.
    assert resume_run(ACCEPT="1").stdout == expected_output
    conversion_time = (workspace.directory / "pool/converted_calls").stat().st_mtime_ns
    assert resume_run(STATEMENT="basin.rain = 5").stdout == expected_output
    assert (workspace.directory / "pool/converted_calls").stat().st_mtime_ns == conversion_time
    assert "variable basin.SCALE" in resume_run(STATEMENT="basin.SCALE = 5", expected_status=1).stderr


def test_other_arguments_are_a_difference(resume_run):
    resume_run(ACCEPT="1")
    assert "differs in: sys.argv" in resume_run("--verbose", expected_status=1).stderr
    assert resume_run("--verbose", ACCEPT="1").stdout == resume_run("--verbose").stdout
