"""The first resume of a run of release 0.2.0 compares the files whose digests that release has stored."""

import pytest
from harness import Job
from released_runs import data_runs


def list_revisions(workspace, interface):
    rows = Job(workspace, workspace.directory / interface, None).export_rows("--provenance")
    return [row.get("revision", "1") for row in rows]


@pytest.mark.parametrize(
    ("interface", "path", "kind"),
    [
        ("api", "model/data.txt", "file"),
        ("table", "model/data.txt", "file"),
        ("table", "installed.sh", "program"),
    ],
)
def test_edited_file_is_refused_until_it_is_accepted(workspace, interface, path, kind):
    data_runs.extract_archive(workspace, "0.2.0")
    workspace.write_file(path, "4\n")
    for _ in range(2):
        completed = workspace.run_metacomm(*data_runs.make_run_arguments(interface), expected_status=2)
        assert f"in: {kind} {path} (" in completed.stderr
    workspace.run_metacomm(*data_runs.make_run_arguments(interface, "--accept-changes"))
    workspace.run_metacomm(*data_runs.make_run_arguments(interface))
    assert list_revisions(workspace, interface) == ["1", "1", "2"]


@pytest.mark.parametrize("interface", data_runs.COMMANDS)
@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0", "0.5.0"])
def test_run_resumes_if_only_a_file_that_units_write_differs(workspace, interface, release):
    data_runs.extract_archive(workspace, release)
    workspace.run_metacomm(*data_runs.make_run_arguments(interface))
    assert list_revisions(workspace, interface) == ["1", "1", "1"]
