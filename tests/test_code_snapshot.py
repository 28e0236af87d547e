"""A rebuild or a rename changes no running job (docs/revisions.md)."""

import random
import shutil
import sys

import pytest
from harness import SOURCE_DIRECTORY, disable_observer, wait_until
from table_support import format_numbered_table, list_column, run_table, start_table

ONE_WORKER = [{"name": "home", "workers": 1}]
# Each prints "old" with the first build. ROOT is the model's directory.
USES = [
    "ROOT/bin/solve",
    "PATH=ROOT/bin:$PATH solve",
    "cp ROOT/bin/solve . && LD_LIBRARY_PATH=ROOT/lib ./solve",
    "cd ROOT/bin && ./solve",
    "ln -s ROOT/bin linked && linked/solve",
    "ROOT/steps/post.sh",
    "[ ! -x ROOT/steps/post.sh ] || sh ROOT/steps/post.sh",
    "for step in ROOT/steps/*.sh; do . $step; done",
    "find ROOT/steps -type f -exec sh {} \\;",
    "PYTHON ROOT/python/model.py",
    "cd ROOT/python && PYTHON -m model",
]


def install_build(workspace, directory, version, script_name="post.sh", module_name="routing"):
    for name in ("bin", "lib"):
        (workspace.directory / directory / name).mkdir(parents=True, exist_ok=True)
    library = workspace.write_file("library.c", f'const char* get_version(void) {{ return "{version}"; }}')
    main = workspace.write_file("main.c", "char* get_version(); int main(void) { puts(get_version()); }")
    soname = f"lib{module_name}.so"
    workspace.run_command(
        "cc", "-shared", "-fPIC", library, f"-Wl,-soname,{soname}", "-o", f"{directory}/lib/{soname}"
    )
    options = [f"{directory}/lib/{soname}", "-Wl,-rpath,$ORIGIN/../lib", "-o", f"{directory}/bin/solve"]
    workspace.run_command("cc", "-w", main, *options)
    workspace.write_file(f"{directory}/steps/{script_name}", f"#!/bin/sh\necho {version}\n", 0o755)
    workspace.write_file(f"{directory}/python/{module_name}.py", f"VERSION = '{version}'\n")
    workspace.write_file(f"{directory}/python/model.py", f"import {module_name} as m\nprint(m.VERSION)\n")


def change_build(workspace, change):
    release, link = workspace.directory / "release", workspace.directory / "model"
    if change == "rebuild":
        install_build(workspace, "release", "newer")
    elif change == "rename":
        for path in ("steps/post.sh", "python/routing.py", "lib/librouting.so"):
            (release / path).unlink()
        install_build(workspace, "release", "newer", "finish.sh", "muskingum")
    elif change == "remove":
        shutil.rmtree(release)
    elif change == "replace":
        release.rename(workspace.directory / "release.old")
        install_build(workspace, "release", "newer")
    else:
        install_build(workspace, "next", "newer")
        link.unlink()
        link.symlink_to("next")


def start_held_job(workspace, script, row_count, **settings):
    """Returns once the first member is saved. The others wait for the file `barrier`."""
    # The observer ignores paths below /proc.
    wait = f"until [ {{x}} = 0 -o -e /proc/self/root{workspace.directory}/barrier ]; do sleep 0.02; done"
    configuration = workspace.write_configuration(ONE_WORKER, order="id", **settings)
    table = format_numbered_table(row_count)
    job = start_table(workspace, table, "sh", "-ec", f"{wait}; {script}", configuration=configuration)
    job.wait_for_saved_count(1)
    return job


@pytest.mark.parametrize("seed", range(10))
def test_members_get_the_first_build_however_it_changes(workspace, seed):
    generator = random.Random(seed)
    workspace.environment.pop("PYTHONDONTWRITEBYTECODE", None)
    install_build(workspace, "release", "old")
    (workspace.directory / "model").symlink_to("release")
    # Only one use precedes the change.
    uses = generator.sample(USES, len(USES))
    script = "case {x} in " + "".join(f"{index}) {use};; " for index, use in enumerate(uses)) + "esac"
    script = script.replace("ROOT", str(workspace.directory / "model")).replace("PYTHON", sys.executable)
    job = start_held_job(workspace, script, len(uses))
    change_build(workspace, ["rebuild", "rename", "remove", "replace", "switch"][seed % 5])
    if generator.random() < 0.5:
        job.kill_process("worker")
    workspace.write_file("barrier", "")
    job.wait_for_exit()
    assert dict(zip(uses, list_column(job, "stdout"), strict=True)) == dict.fromkeys(uses, "old\n")


@pytest.mark.parametrize("is_solver_rebuilt", [False, True])
def test_code_outside_the_scanned_directories_is_never_of_two_builds(workspace, is_solver_rebuilt):
    directory = workspace.directory / ".hidden"
    for name in ("solve", "post"):
        workspace.write_file(f".hidden/{name}", "#!/bin/sh\necho old\n", 0o755)
    script = f"{directory}/solve; [ {{x}} = 0 ] || {directory}/post"
    job = start_held_job(workspace, script, 2)
    for name in ("solve", "post") if is_solver_rebuilt else ("post",):
        workspace.write_file(f".hidden/{name}", "#!/bin/sh\necho newer\n", 0o755)
    workspace.write_file("barrier", "")
    job.wait_for_exit(2 if is_solver_rebuilt else 0)
    assert ("may be of different builds" in job.read_output()) == is_solver_rebuilt
    expected_outputs = ["old\n"] if is_solver_rebuilt else ["old\n", "old\nnewer\n"]
    assert list_column(job, "stdout", "--status", "saved") == expected_outputs


CHILD_SOURCE = r"""
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
static int make_input(uint64_t unit_id, void* input, void* context) {
  *(int*)input = (int)unit_id;
  return 0;
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  FILE* output = popen(unit_id == 0 ? "echo 1" : "sh wrapper.sh", "r");
  return fscanf(output, "%d", (int*)result) != 1 || pclose(output) != 0;
}
int main(void) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 2, .input_type = MPI_INT, .result_type = MPI_INT,
                                        .make_input = make_input, .compute_result = compute_result});
}
"""


def test_wrapper_of_a_c_unit_does_not_skip_a_renamed_script(workspace):
    workspace.run_command("mpicc.metacomm", workspace.write_file("model.c", CHILD_SOURCE), "-o", "model")
    wait = "until [ -e /proc/self/cwd/barrier ]; do sleep 0.02; done"
    workspace.write_file("wrapper.sh", f"{wait}; if [ -x post.sh ]; then ./post.sh; else echo 0; fi")
    script = workspace.write_file("post.sh", "#!/bin/sh\necho 1\n", 0o755)
    job = workspace.start_job("./model", configuration=workspace.write_configuration(ONE_WORKER, order="id"))
    job.wait_for_saved_count(1)
    script.rename(script.with_name("finish.sh"))
    workspace.write_file("barrier", "")
    job.wait_for_exit()
    assert list_column(job, "value") == ["1", "1"]


def test_only_a_bounded_part_of_a_large_directory_is_copied(workspace):
    script_count = 3000
    for index in range(script_count):
        workspace.write_file(f"archive/{index}.sh", "")
    workspace.write_file("environment/pyvenv.cfg", "")
    workspace.write_file("environment/activate.sh", "")
    job = start_held_job(workspace, "true", 2)
    copies = list(job.output_directory.glob("run/code/*/*/members/1/files/**/*.sh"))
    assert 0 < len(copies) < script_count
    assert "activate.sh" not in {path.name for path in copies}


def test_unobserved_members_keep_their_executable(workspace):
    barrier = workspace.directory / "barrier"
    wait = f"until [ $1 = 0 -o -e {barrier} ]; do sleep 0.02; done"
    model = workspace.write_file("bin/model", f"#!/bin/sh\n{wait}\necho old\n", 0o755)
    configuration = workspace.write_configuration(ONE_WORKER, order="id", **disable_observer())
    environment = {"PATH": f"{model.parent}:{workspace.environment['PATH']}"}
    table = format_numbered_table(4)
    job = start_table(workspace, table, "model", "{x}", configuration=configuration, environment=environment)
    job.wait_for_saved_count(1)
    workspace.write_file("new", "#!/bin/sh\necho newer\n", 0o755).rename(model)
    barrier.touch()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["old\n"] * 4


@pytest.mark.parametrize("is_observed", [True, False])
def test_copies_of_code_and_configuration_are_synced_before_their_rename(workspace, is_observed):
    source = SOURCE_DIRECTORY / "tests/programs/trace_renames.c"
    workspace.run_command("cc", "-shared", "-fPIC", source, "-o", "trace.so")
    install_build(workspace, "release", "old")
    trace = workspace.write_file("renames", "")
    configuration = workspace.write_configuration(ONE_WORKER, **({} if is_observed else disable_observer()))
    environment = {"LD_PRELOAD": str(workspace.directory / "trace.so"), "RENAME_TRACE": str(trace)}
    solver = workspace.directory / "release/bin/solve"
    run_table(workspace, "x\n1\n", solver, configuration=configuration, environment=environment)
    renames = [line.split(" ", 1) for line in trace.read_text().splitlines()]
    for suffix in ("/release/bin/solve", "/job/config.toml"):
        assert {state for state, target in renames if target.endswith(suffix)} == {"synced"}, suffix


def test_mirror_without_hard_links_gets_a_synced_copy(workspace):
    source = SOURCE_DIRECTORY / "tests/programs/trace_renames.c"
    workspace.run_command("cc", "-shared", "-fPIC", source, "-o", "trace.so")
    trace = workspace.write_file("renames", "")
    workspace.environment.update(
        LD_PRELOAD=str(workspace.directory / "trace.so"), RENAME_TRACE=str(trace), NO_HARD_LINKS="1"
    )
    model, barrier = workspace.directory / "release/bin/model", workspace.directory / "barrier"
    install_build(workspace, "release", "old")
    # A program that finds a library relative to itself is not staged.
    main = "int main(int count, char** arguments) { get_version(); return system(arguments[1]); }"
    options = ["release/lib/librouting.so", "-Wl,-rpath,$ORIGIN/../lib", "-o", model]
    workspace.run_command("cc", "-w", workspace.write_file("model.c", main), *options)
    script = f"echo {{x}}; touch {workspace.directory}/started; until [ -e {barrier} ]; do sleep 0.02; done"
    configuration = workspace.write_configuration(ONE_WORKER, **disable_observer())
    job = start_table(workspace, format_numbered_table(2), model, script, configuration=configuration)
    wait_until((workspace.directory / "started").exists, description="the first member")
    model.unlink()
    shutil.copy("/bin/false", model)
    barrier.touch()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["0\n", "1\n"]
    renames = [line.split(" ", 1) for line in trace.read_text().splitlines()]
    # The first copy is made at the start, and the others are those of mirrors.
    states = [state for state, target in renames if target.endswith("/bin/model")]
    assert len(states) > 1 and set(states) == {"synced"}
