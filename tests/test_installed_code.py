"""A table run keeps the installed programs, libraries and modules that it started with."""

import sys

import pytest
from harness import DEFAULT_TIMEOUT, wait_until
from table_support import format_numbered_table, list_column, run_table, start_table

MAIN_SOURCE = """
#include <stdio.h>
#include <stdlib.h>
const char* get_version(void);
int main(void) { return system(getenv("WAIT")) != 0 || puts(get_version()) < 0; }
"""
PACKAGE_SOURCE = """
import os
from .constants import VERSION
if not os.path.exists(os.path.dirname(__file__) + "/../data.txt"):
    VERSION = "without its data"
"""
ONE_WORKER = '[[site]]\nname = "local"\nworkers = 1\n'
RELOCATABLE_KINDS = ["library", "shared_input_library", "nice", "shell", "absolute", "script", "module"]
FIXED_KINDS = ["rpath", "absolute_in_shell", "script_with_own_path", "variables", "sys_path"]


class Model:
    """Prints the version of one file that is not staged. Members after the first wait for `gate`."""

    def __init__(self, workspace, kind):
        self.workspace, self.kind, self.options = workspace, kind, []
        self.gate = workspace.directory / "gate"
        self.installation = workspace.directory / "installation"
        wait = f"while [ $METACOMM_UNIT_ID != 0 ] && [ ! -e {self.gate} ]; do sleep 0.02; done"
        self.environment = {"WAIT": wait, "PYTHONPATH": str(self.installation)}
        if kind == "sys_path":
            del self.environment["PYTHONPATH"]
        if kind not in ("script_with_own_path", "variables"):
            self.environment["PATH"] = f"{self.installation}/bin:{workspace.environment['PATH']}"
        (self.installation / "bin").mkdir(parents=True)
        self.install_version("old")
        tool = self.installation / "bin/tool"
        if self.is_library():
            tags = "--disable-new-dtags" if kind == "rpath" else "--enable-new-dtags"
            source = workspace.write_file("main.c", MAIN_SOURCE)
            workspace.run_command(
                "cc",
                source,
                f"-L{self.installation}",
                "-lversion",
                f"-Wl,{tags},-rpath,{self.installation}",
                "-o",
                "model",
            )
        if kind == "shared_input_library":
            self.options = ["--shared-input", "model"]
        workspace.write_file("run.sh", "#!/bin/sh\ntool\n", 0o755)
        workspace.write_file("own.sh", f"#!/bin/sh\nPATH={tool.parent}:$PATH\ntool\n", 0o755)
        workspace.write_file(
            "main.py", "import os, package\nos.system(os.environ['WAIT'])\nprint(package.VERSION)\n"
        )
        workspace.write_file(
            "variables.sh", f'ROOT={workspace.directory}\nBIN="$ROOT/installation/bin"\n${{BIN}}/tool\n'
        )
        workspace.write_file(
            "path.py", f"import sys\nsys.path.insert(0, '{self.installation}')\nimport main\n"
        )
        self.command = {
            "variables": ["sh", "variables.sh"],
            "sys_path": [sys.executable, "path.py"],
            "nice": ["nice", "tool"],
            "shell": ["sh", "-c", "tool {x} > out; cat out"],
            "absolute": ["nice", tool],
            "absolute_in_shell": ["sh", "-c", f"{tool} {{x}}"],
            "script": ["./run.sh"],
            "script_with_own_path": ["./own.sh"],
            "module": [sys.executable, "main.py"],
        }.get(kind, ["./model"])

    def is_library(self):
        return self.kind.endswith("library") or self.kind == "rpath"

    def install_version(self, version):
        if self.is_library():
            source = self.workspace.write_file(
                "version.c", f'const char* get_version(void) {{ return "{version}"; }}'
            )
            self.workspace.run_command("cc", "-shared", "-fPIC", source, "-o", "new.so")
            (self.workspace.directory / "new.so").rename(self.installation / "libversion.so")
        elif self.kind in ("module", "sys_path"):
            self.workspace.write_file("installation/package/__init__.py", PACKAGE_SOURCE)
            self.workspace.write_file("installation/data.txt", "")
            self.workspace.write_file("installation/package/constants.py", f"VERSION = '{version}'\n")
        else:
            self.workspace.write_file("new", f'#!/bin/sh\nsh -c "$WAIT"\necho {version}\n', 0o755)
            (self.workspace.directory / "new").rename(self.installation / "bin/tool")

    def start_job(self, row_count, *options):
        table = format_numbered_table(row_count)
        return start_table(
            self.workspace,
            table,
            *self.command,
            options=[*self.options, *options],
            environment=self.environment,
        )


@pytest.mark.parametrize("kind", RELOCATABLE_KINDS + FIXED_KINDS)
def test_rebuild_does_not_reach_a_running_job(workspace, kind):
    model = Model(workspace, kind)
    job = model.start_job(8)
    job.wait_for_saved_count(1)
    model.install_version("newer")
    model.gate.touch()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["old\n"] * 8


@pytest.mark.parametrize("kind", RELOCATABLE_KINDS + FIXED_KINDS)
def test_resume_after_a_rebuild_needs_a_revision(workspace, kind):
    model = Model(workspace, kind)
    model.gate.touch()
    model.start_job(1).wait_for_exit()
    model.install_version("newer")
    job = model.start_job(2, "--append")
    job.wait_for_exit(2)
    name = (
        "library installation/libversion.so"
        if model.is_library()
        else "constants.py"
        if kind in ("module", "sys_path")
        else "bin/tool"
    )
    assert name in job.read_output()
    job = model.start_job(2, "--accept-changes")
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["old\n", "newer\n"]
    assert list_column(job, "revision", "--provenance") == ["1", "2"]


@pytest.mark.parametrize("has_other_change", [False, True])
def test_accepted_edit_of_an_input_file_computes_its_member_again(workspace, has_other_change):
    workspace.write_file("0.in", "10")
    workspace.write_file("1.in", "20")
    options = ["--input", "{unit_id}.in:in"]
    run_table(workspace, format_numbered_table(2), "cat", "in", options=options)
    workspace.write_file("1.in", "99")
    command = ["cat", "./in" if has_other_change else "in"]
    run_table(workspace, format_numbered_table(2), *command, options=options, expected_status=2)
    job = run_table(workspace, format_numbered_table(2), *command, options=[*options, "--accept-changes"])
    assert list_column(job, "stdout") == ["10", "99"]


def test_program_that_is_installed_earlier_in_the_path_is_not_used(workspace):
    model = Model(workspace, "shell")
    model.environment["PATH"] = f"{workspace.directory}/first:{model.environment['PATH']}"
    job = model.start_job(8)
    job.wait_for_saved_count(1)
    workspace.write_file("first/tool", "#!/bin/sh\necho newer\n", 0o755)
    model.gate.touch()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["old\n"] * 8


def build_printer(workspace, version, path):
    source = f'#include <stdio.h>\nint main(void) {{ puts("{version}"); }}'
    workspace.run_command("cc", workspace.write_file("main.c", source), "-o", path)


@pytest.mark.parametrize("row_count", [1, 2], ids=["finished", "appended"])
def test_program_that_no_script_names_is_observed(workspace, row_count):
    workspace.write_file("location", str(workspace.directory / "model"))
    command = ["sh", "-c", "$(cat location)"]
    options = ["--shared-input", "location", "--append"]
    build_printer(workspace, "old", "model")
    run_table(workspace, format_numbered_table(1), *command, options=options)
    build_printer(workspace, "newer", "model")
    job = run_table(workspace, format_numbered_table(row_count), *command, options=options, expected_status=2)
    assert "program model (" in job.read_output()
    job = run_table(workspace, format_numbered_table(2), *command, options=[*options, "--accept-changes"])
    assert list_column(job, "stdout") == ["old\n", "newer\n"]


@pytest.mark.parametrize(("directory", "arguments"), [("modules", ["-m", ".5"]), ("lab-packages", [])])
def test_module_is_pinned_with_unusual_arguments_or_directory(workspace, directory, arguments):
    workspace.write_file("main.py", "import constants\n")
    environment = {"PYTHONPATH": str(workspace.directory / directory)}
    for row_count, expected_status in [(1, 0), (2, 2)]:
        workspace.write_file(f"{directory}/constants.py", f"VERSION = {row_count}\n")
        table = format_numbered_table(row_count)
        command = [sys.executable, "main.py", *arguments]
        job = start_table(workspace, table, *command, options=["--append"], environment=environment)
        job.wait_for_exit(expected_status)
    assert "constants.py" in job.read_output()


def test_script_with_a_relative_path_after_an_option_is_observed(workspace):
    workspace.write_file("location", str(workspace.directory / "installation"))
    command = ["sh", "-c", "cd $(cat location) && sh -e model.sh"]
    options = ["--shared-input", "location", "--append"]
    for row_count, expected_status in [(1, 0), (2, 2)]:
        workspace.write_file("installation/model.sh", f"echo {row_count}\n")
        table = format_numbered_table(row_count)
        job = run_table(workspace, table, *command, options=options, expected_status=expected_status)
    assert "file installation/model.sh (" in job.read_output()


def install_printer(workspace, version):
    (workspace.directory / version).mkdir()
    build_printer(workspace, version, f"{version}/model")


@pytest.mark.parametrize("invocation", ["$(cat location)/model", "env PATH=$(cat location) model"])
def test_observed_program_behind_a_switched_link_is_not_used(workspace, invocation):
    for version in ("old", "newer"):
        install_printer(workspace, version)
    link, gate = workspace.directory / "current", workspace.directory / "gate"
    link.symlink_to("old")
    workspace.write_file("location", str(link))
    script = f"while [ $METACOMM_UNIT_ID -ge 1 ] && [ ! -e {gate} ]; do sleep 0.02; done; {invocation}"
    options = ["--shared-input", "location"]
    job = start_table(
        workspace,
        format_numbered_table(2),
        "sh",
        "-c",
        script,
        options=options,
        configuration=workspace.write_file("sites.toml", ONE_WORKER),
    )
    job.wait_for_saved_count(1)
    link.unlink()
    link.symlink_to("newer")
    gate.touch()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["old\n"] * 2


def test_link_in_the_scratch_directory_is_not_pinned(workspace):
    install_printer(workspace, "old")
    workspace.write_file("location", str(workspace.directory / "old"))
    command = ["sh", "-c", "ln -s $(cat location)/model . && $PWD/model && exit {x}"]
    job = run_table(
        workspace, "x\n0\n1\n", *command, options=["--shared-input", "location"], expected_status=1
    )
    assert list_column(job, "status") == ["saved", "failed"]


def test_switch_of_a_version_manager_ends_the_run(workspace):
    for version in ("old", "newer"):
        workspace.write_file(f".pyenv/versions/{version}/tool", f"#!/bin/sh\necho {version}\n", 0o755)
    shim = f"""#!/bin/sh
        cd {workspace.directory}
        while [ $METACOMM_UNIT_ID != 0 ] && [ ! -e gate ]; do sleep 0.02; done
        exec .pyenv/versions/$(cat .pyenv/version)/tool"""
    command = workspace.write_file(".pyenv/bin/tool", shim, 0o755)
    workspace.write_file(".pyenv/version", "old")
    job = start_table(workspace, format_numbered_table(4), command)
    job.wait_for_saved_count(1)
    workspace.write_file(".pyenv/version", "newer")
    workspace.write_file("gate", "")
    job.wait_for_exit(2)
    assert "file .pyenv/version (" in job.read_output()
    workspace.write_file(".pyenv/version", "old")
    assert list_column(run_table(workspace, format_numbered_table(4), command), "stdout") == ["old\n"] * 4


def test_rebuild_during_the_first_member_does_not_reach_the_others(workspace):
    model = Model(workspace, "shell")
    model.environment["WAIT"] = (
        f"touch {workspace.directory}/started; until [ -e {model.gate} ]; do sleep 0.02; done"
    )
    job = model.start_job(4)
    wait_until((workspace.directory / "started").exists)
    model.install_version("newer")
    model.gate.touch()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["old\n"] * 4


def format_build_script(path, pause="true"):
    script = f"printf '#!/bin/sh\\necho %s' {{x}} > {path}.$$; "
    return script + f"chmod +x {path}.$$; mv {path}.$$ {path}; {pause}; {path}"


@pytest.mark.parametrize("exists", [False, True])
def test_members_that_build_one_program_are_refused(workspace, exists):
    path = workspace.directory / "model"
    if exists:
        workspace.write_file("model", "#!/bin/sh\n", 0o755)
    # Member 0 certainly executes the program of member 1. Simultaneous renames may only cause a repetition.
    script = f"until [ {{x}} = 0 -o -e {path}_0 ]; do sleep 0.02; done; "
    script += format_build_script(path, f"touch {path}_{{x}}; until [ -e {path}_1 ]; do sleep 0.02; done")
    job = run_table(workspace, format_numbered_table(2), "sh", "-c", script, expected_status=2)
    assert f"write {path} and read it back" in job.read_output()


@pytest.mark.parametrize("exists", [False, True])
def test_members_that_build_one_program_at_once_save_no_wrong_value(workspace, exists):
    path = workspace.directory / "model"
    if exists:
        workspace.write_file("model", "#!/bin/sh\n", 0o755)
    pause = f"touch {path}_{{x}}; until [ -e {path}_0 -a -e {path}_1 ]; do sleep 0.02; done"
    job = start_table(workspace, format_numbered_table(2), "sh", "-c", format_build_script(path, pause))
    exit_status = job.process.wait(DEFAULT_TIMEOUT)
    rows = job.export_rows("--status", "saved")
    assert all(row["stdout"] == row["x"] + "\n" for row in rows)
    is_refused = f"write {path} and read it back" in job.read_output()
    assert exit_status == 2 if is_refused else (exit_status, len(rows)) == (0, 2)


@pytest.mark.parametrize("name", ["model_{unit_id}", "model_$$"])
def test_members_build_their_own_programs_outside_the_scratch_directory(workspace, name):
    script = format_build_script(workspace.directory / name)
    job = run_table(workspace, format_numbered_table(6), "sh", "-c", script)
    assert list_column(job, "stdout") == [f"{index}\n" for index in range(6)]


def test_binary_behind_a_replaced_link_still_finds_its_library(workspace):
    directory = workspace.directory
    library = workspace.write_file("release/depth.c", "int get_depth(void) { return 3; }")
    source = workspace.write_file("release/main.c", 'int main(void) { printf("%d", get_depth()); }')
    workspace.run_command("cc", "-shared", library, "-o", "release/libdepth.so")
    workspace.run_command(
        "cc", "-w", source, "-Lrelease", "-ldepth", "-Wl,-rpath,$ORIGIN", "-o", "release/tool"
    )
    link = workspace.write_file("bin/hold", "").with_name("tool")
    link.symlink_to(directory / "release/tool")
    script = f"while [ {{x}} -ge 1 ] && [ -e {directory}/bin/hold ]; do sleep 0.02; done; tool"
    environment = {"PATH": f"{link.parent}:{workspace.environment['PATH']}"}
    job = start_table(workspace, format_numbered_table(4), "sh", "-c", script, environment=environment)
    job.wait_for_saved_count(1)
    link.unlink()
    workspace.write_file("bin/tool", "#!/bin/sh\necho 4\n", 0o755)
    link.with_name("hold").unlink()
    job.wait_for_exit(0)
    assert list_column(job, "stdout") == ["3"] * 4


def test_edited_script_can_be_copied(workspace):
    model = Model(workspace, "absolute_in_shell")
    tool = model.installation / "bin/tool"
    model.command = ["sh", "-ec", f"{tool} > /dev/null; cp {tool} copy; ./copy {{x}}"]
    job = model.start_job(8)
    job.wait_for_saved_count(1)
    model.install_version("newer")
    model.gate.touch()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["old\n"] * 8


def test_job_leaves_no_bytecode_of_the_old_version_for_an_edited_module(workspace):
    workspace.environment.pop("PYTHONDONTWRITEBYTECODE", None)
    model = Model(workspace, "sys_path")
    job = model.start_job(8)
    job.wait_for_saved_count(1)
    # It has the size of the old version, and another time in seconds.
    model.install_version("new")
    workspace.run_command("touch", "-d", "2001-01-01", model.installation / "package/constants.py")
    model.gate.touch()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["old\n"] * 8
    assert workspace.run_command(*model.command, environment={"WAIT": "true"}).stdout == "new\n"
