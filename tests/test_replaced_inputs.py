"""Later units find another file than the saved units did (docs/agreement.md)."""

import sys

import pytest
from harness import disable_observer
from table_support import format_numbered_table, list_column, run_table, start_table

SHIM = """#!/bin/sh
cd {directory}
while [ $METACOMM_UNIT_ID -ge 2 ] && [ -e hold ]; do sleep 0.02; done
if [ -e .python-version ]; then cat .python-version; elif [ -e default ]; then cat default; else echo 4; fi
"""
# The path that is created, and its contents; or the path that is removed.
CHANGES = {
    "version_file": (".python-version", "4\n"),
    "earlier_in_path": ("first/tool", "#!/bin/sh\necho 4\n"),
    "removed": ("default", None),
    "renamed_directory": ("first/tool", None),
}


class Model:
    """Prints 3, or 4 after one of CHANGES."""

    def __init__(self, workspace, has_side_effects=False):
        self.workspace = workspace
        directory = workspace.directory
        workspace.write_file("shims/tool", SHIM.format(directory=directory), 0o755)
        self.restore_files()
        self.settings = {
            "environment": {"PATH": f"{directory}/first:{directory}/shims:{workspace.environment['PATH']}"},
            "configuration": workspace.write_file("sites.toml", '[[site]]\nname = "local"\nworkers = 1\n'),
        }
        self.command = ["sh", "-c", "tool" + f"; echo > {directory}/output_{{x}}" * has_side_effects]
        workspace.write_file("unused/tool", CHANGES["earlier_in_path"][1], 0o755)

    def restore_files(self):
        self.workspace.write_file("default", "3\n")
        for name in (".python-version", "first/tool"):
            (self.workspace.directory / name).unlink(missing_ok=True)

    def apply_change(self, change):
        """Returns the difference that a refusal names."""
        name, contents = CHANGES[change]
        if change == "renamed_directory":
            (self.workspace.directory / "unused").rename(self.workspace.directory / "first")
            return f"the new file {name}"
        if contents is None:
            (self.workspace.directory / name).unlink()
            return f"the removed file {name}"
        self.workspace.write_file(name, contents, 0o755)
        return f"the new file {name}"

    def run_rows(self, row_count, *options, expected_status=0):
        return run_table(
            self.workspace,
            format_numbered_table(row_count),
            *self.command,
            options=["--append", *options],
            expected_status=expected_status,
            **self.settings,
        )


@pytest.mark.parametrize("has_side_effects", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_resume_that_finds_another_file_is_refused_until_it_is_restored(workspace, change, has_side_effects):
    model = Model(workspace, has_side_effects)
    model.run_rows(2)
    difference = model.apply_change(change)
    assert difference in model.run_rows(4, expected_status=2).read_output()
    model.run_rows(4, expected_status=2)
    model.restore_files()
    assert list_column(model.run_rows(4), "stdout") == ["3\n"] * 4


@pytest.mark.parametrize("has_side_effects", [False, True])
@pytest.mark.parametrize("options", [[], ["--accept-changes"]], ids=["plain", "earlier_acceptance"])
@pytest.mark.parametrize("change", ["version_file", "removed"])
def test_run_that_finds_another_file_ends(workspace, change, options, has_side_effects):
    model = Model(workspace, has_side_effects)
    hold = workspace.write_file("hold", "")
    job = start_table(workspace, format_numbered_table(4), *model.command, options=options, **model.settings)
    job.wait_for_saved_count(2)
    difference = model.apply_change(change)
    hold.unlink()
    job.wait_for_exit(2)
    assert difference in job.read_output()
    model.restore_files()
    assert list_column(model.run_rows(4), "stdout") == ["3\n"] * 4


@pytest.mark.parametrize("has_side_effects", [False, True])
def test_accepted_new_file_begins_a_revision(workspace, has_side_effects):
    model = Model(workspace, has_side_effects)
    model.run_rows(2)
    model.apply_change("version_file")
    job = model.run_rows(4, "--accept-changes")
    assert list_column(job, "stdout") == ["3\n", "3\n", "4\n", "4\n"]
    assert "2 of 4 results come from an earlier revision than 2" in job.read_output()


def test_own_files_of_units_cost_one_execution_only_if_they_are_new(workspace):
    model = Model(workspace)
    directory = workspace.directory
    model.command = ["sh", "-c", f"echo {{x}} >> {directory}/executions; cat {directory}/rain/{{x}}"]
    # A check appends only to an ignored file.
    model.settings["configuration"] = workspace.write_configuration(
        [{"name": "local", "workers": 1}], ignored_paths=[str(directory / "executions")]
    )
    for index in range(4):
        workspace.write_file(f"rain/{index}", str(index + 1))
    for row_count in (2, 4):
        model.run_rows(row_count)
    assert len((directory / "executions").read_text().split()) == 4
    for index in range(4, 8):
        workspace.write_file(f"rain/{index}", str(index + 1))
    assert list_column(model.run_rows(8), "stdout") == [str(index + 1) for index in range(8)]
    assert len((directory / "executions").read_text().split()) == 8 + 1


def test_units_with_side_effects_may_read_new_files_of_their_own(workspace):
    model = Model(workspace)
    model.command = ["sh", "-c", f"cd {workspace.directory}; cat default rain/{{x}} | tee output_{{x}}"]
    for row_count in (1, 2, 4):
        for index in range(row_count // 2, row_count):
            workspace.write_file(f"rain/{index}", str(index))
        job = model.run_rows(row_count)
        (workspace.directory / f"rain/{row_count - 1}").unlink()
    assert list_column(job, "stdout") == [f"3\n{index}" for index in range(4)]


def test_directory_that_a_link_selects_is_compared(workspace):
    model = Model(workspace, has_side_effects=True)
    model.command[2] = model.command[2].replace("tool", f"cd -P {workspace.directory}/current; cat rain")
    for version in "34":
        workspace.write_file(f"{version}/rain", version)
    link = workspace.directory / "current"
    link.symlink_to("3")
    model.run_rows(2)
    link.unlink()
    link.symlink_to("4")
    assert "the new file 4/rain" in model.run_rows(4, expected_status=2).read_output()


@pytest.mark.parametrize("change", ["shadowed", "edited_after_acceptance"])
def test_module_that_changes_during_a_run_is_refused(workspace, change):
    """A running job keeps no copy of the packages in a Python installation."""
    model = Model(workspace)
    directory = workspace.directory
    module = workspace.write_file("lib/python3/depth.py", "print(3)")
    model.settings["environment"] |= {"PYTHONPATH": f"{directory}/first:{module.parent}"}
    wait = f"while [ {{x}} -ge 2 ] && [ -e {directory}/hold ]; do sleep 0.02; done"
    model.command = [
        "sh",
        "-c",
        f"{wait}; {sys.executable} -Bc 'import depth' | tee {directory}/output_{{x}}",
    ]
    model.run_rows(2)
    hold = workspace.write_file("hold", "")
    options = ["--append", "--accept-changes"]
    job = start_table(workspace, format_numbered_table(4), *model.command, options=options, **model.settings)
    job.wait_for_status(lambda status: status["running_count"] == 1)
    workspace.write_file("first/depth.py" if change == "shadowed" else module, "print(4)")
    hold.unlink()
    job.wait_for_exit(2)
    assert "/depth.py" in job.read_output()
    assert set(list_column(job, "stdout", "--status", "saved")) == {"3\n"}


@pytest.mark.parametrize("is_observed", [True, False])
def test_file_that_is_added_to_a_shared_input_is_noticed(workspace, is_observed):
    observation = {} if is_observed else disable_observer()
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], **observation)
    command = ["sh", "-c", "[ -e model/dam ] && echo 4 || cat model/rain"]
    settings = {"configuration": configuration, "options": ["--append", "--shared-input", "model"]}
    workspace.write_file("model/rain", "3")
    run_table(workspace, format_numbered_table(1), *command, **settings)
    workspace.write_file("model/dam", "")
    run_table(workspace, format_numbered_table(4), *command, expected_status=2, **settings)


def test_lock_file_may_be_removed(workspace):
    model = Model(workspace, has_side_effects=True)
    lock = workspace.write_file("lock", "")
    model.command = ["flock", lock, *model.command]
    model.run_rows(2)
    lock.unlink()
    model.run_rows(4)
