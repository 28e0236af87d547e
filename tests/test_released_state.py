"""Checkpoints and revisions that earlier releases stored."""

import tarfile

import pytest
from harness import Job
from released_runs import link_runs, state_runs

only_first_release = pytest.mark.parametrize("release", ["0.3.0"])


@pytest.fixture(params=["0.3.0", "0.4.0", "0.5.0"])
def release(request):
    return request.param


@pytest.fixture(autouse=True)
def extract_archive(workspace, release):
    with tarfile.open(state_runs.get_archive_path(release)) as archive:
        archive.extractall(workspace.directory)


def test_stored_checkpoint_is_continued(workspace):
    job = state_runs.start_checkpointed_run(workspace)
    job.wait_for_exit()
    rows = job.export_rows("--provenance")
    assert [(row["stdout"], row["restart_count"]) for row in rows] == [("continued", "1")]


@pytest.mark.parametrize(("name", "saved_count"), [("finished", 3), ("interrupted", 2)])
# Since 0.4.0, --recompute always begins a revision.
@pytest.mark.parametrize(
    ("release", "options"), [("0.3.0", []), ("0.3.0", ["--recompute"]), ("0.4.0", []), ("0.5.0", [])]
)
def test_recomputed_revision_opens_and_resumes(workspace, name, saved_count, options):
    stored_rows = Job(workspace, workspace.directory / name, None).export_rows("--provenance")
    assert [row["stdout"] for row in stored_rows] == ["100", "200", "300"][:saved_count]
    job = state_runs.start_revised_run(workspace, name, 100, *options)
    job.wait_for_exit()
    job.verify_results()
    rows = job.export_rows("--provenance")
    assert rows[:saved_count] == stored_rows
    assert [(row["stdout"], row["revision"]) for row in rows] == [("100", "2"), ("200", "2"), ("300", "2")]


@only_first_release
@pytest.mark.parametrize(("name", "recompute_status"), [("blank_line", 2), ("comment", 0)])
def test_unchanged_table_resumes_with_its_stored_rows(workspace, name, recompute_status):
    stored_rows = Job(workspace, workspace.directory / name, None).export_rows()
    assert len(stored_rows) >= 2
    job = state_runs.run_ambiguous_table(workspace, name)
    assert "keeps the rows" in job.read_output() and job.export_rows() == stored_rows
    job = state_runs.run_ambiguous_table(workspace, name, "--recompute", expected_status=recompute_status)
    assert (job.export_rows() == stored_rows) == (recompute_status == 2)


@only_first_release
@pytest.mark.parametrize(("name", "revision"), [("always_recomputed", "1"), ("always_accepted", "2")])
def test_recompute_discards_a_first_revision_only_if_the_option_is_new(workspace, name, revision):
    stored_export = workspace.run_metacomm("export", name, "--provenance").stdout
    job = state_runs.start_revised_run(workspace, name, 10, "--recompute")
    job.wait_for_exit()
    assert [row["revision"] for row in job.export_rows("--provenance")] == [revision] * 3
    new_export = workspace.run_metacomm("export", name, "--provenance").stdout
    assert (new_export == stored_export) == (revision == "1")


@only_first_release
@pytest.mark.parametrize("form", link_runs.FORMS)
def test_input_with_a_link_to_an_enclosing_directory_resumes(workspace, form):
    with tarfile.open(link_runs.get_archive_path("0.3.0")) as archive:
        archive.extractall(workspace.directory)
    link_runs.run_linked_table(workspace, form, 2)
    link_runs.run_linked_table(workspace, form, 2, rain=8, expected_status=2)
    assert [row["stdout"] for row in link_runs.run_linked_table(workspace, form, 3).export_rows()] == [
        "7"
    ] * 3
