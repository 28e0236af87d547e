"""After a death, the files of an MPI worker equal those of a run without it (docs/mpi-reissue.md)."""

import os
import random
import re

import pytest

NAMES = ["a", "b", "c", "directory/d"]
# Each command succeeds, and reads only what it has written itself.
COMMANDS = [
    "echo {text} > {first}",
    "echo {text} >> {first}",
    "rm -f {first}",
    "echo {text} > {first}.new && mv {first}.new {first}",
    'echo {text} > {first} && echo more >> {first} && test "$(cat {first} | wc -l)" = 2',
    "rm -f {first} && ! test -e {first}",
    "echo {text} > {first} && cp {first} copy && grep -q {text} copy",
    "echo {text} > {first} && chmod 640 {first} && truncate -s 3 {first}",
    "echo {text} > target && ln -sf target link && grep -q {text} link",
    "printf {text} | dd of={first} conv=notrunc status=none",
    "rm -rf run && mkdir run && cd run && echo {text} > input && grep -q {text} input",
    'path=$(mktemp) && echo {text} > "$path" && grep -q {text} "$path" && rm "$path"',
    "echo 'exit 0' > script && chmod +x script && ./script",
]


def run_commands(workspace, program, name, killed_task, commands, wrapper=(), expected_status=0):
    """Returns the completed job, and the contents and modes of the files in its working directory."""
    directory = workspace.directory / name / "files"
    (directory / "directory").mkdir(parents=True)
    configuration = workspace.write_file(
        f"{name}.toml", 'site = [{name = "home", workers = 1}]\n[mpi_reissue]\n'
    )
    job = ["metacomm", "run", "--config", configuration, "--output", directory.parent / "output", "--"]
    completed = workspace.run_command(
        "env",
        "-C",
        directory,
        *job,
        *wrapper,
        program,
        killed_task,
        *commands,
        expected_status=expected_status,
    )
    assert (directory.parent / "has_died").exists() == (killed_task != 0)
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return completed, {
        str(path.relative_to(directory)): (path.read_text(), path.stat().st_mode) for path in paths
    }


@pytest.mark.parametrize("seed", range(8))
def test_files_equal_those_of_a_run_without_a_kill(workspace, compile_program, seed):
    generator = random.Random(seed)
    commands = [
        generator.choice(COMMANDS).format(text=f"text{index}", first=generator.choice(NAMES))
        for index in range(20)
    ]
    program = compile_program("programs/mpi/shell_worker.c")
    _, expected_files = run_commands(workspace, program, "intact", 0, commands)
    completed, files = run_commands(workspace, program, "killed", generator.randint(10, 19), commands)
    assert completed.stdout == "0\n" * 20
    assert files == expected_files
    assert files["truncated"][0] == files["appended"][0] == files["updated"][0]
    assert files["appended"][0].split() == [str(task) for task in range(1, 21)]


def test_replay_keeps_what_others_have_written_since(workspace, compile_program):
    # The worker's first process plays the part of a later writer.
    commands = [
        "echo old > result; touch flag",
        "[ -d ../has_died ] || { echo new > result; rm flag; }",
        "true",
    ]
    _, files = run_commands(workspace, compile_program("programs/mpi/shell_worker.c"), "job", 3, commands)
    assert files["result"][0] == "new\n" and "flag" not in files


def test_files_of_a_wrapper_are_written_once(workspace, compile_program):
    script = '#!/bin/sh\n[ "$METACOMM_RANK" = 0 ] || exec >> appended.log 2> truncated.log\n"$@"\n'
    wrapper = [workspace.write_file("wrapper", script, 0o755)]
    commands = [f"echo {task}; echo {task} >&2" for task in range(1, 5)]
    program = compile_program("programs/mpi/shell_worker.c")
    _, files = run_commands(workspace, program, "job", 3, commands, wrapper)
    assert files["appended.log"][0] == files["truncated.log"][0] == "1\n2\n3\n4\n"


def test_change_that_cannot_be_kept_private_ends_the_job(workspace, compile_program):
    commands = ["mv directory other && mv other directory", "true"]
    program = compile_program("programs/mpi/shell_worker.c")
    completed, _ = run_commands(workspace, program, "job", 2, commands, expected_status=1)
    assert "it renames the directory" in completed.stderr and "stateless_workers" in completed.stderr
    assert (workspace.directory / "job/files/directory").is_dir()


def run_file_workers(workspace, program, seed, kills):
    """Returns the contents of the job's files and its output. The order of different ranks' lines is free."""
    directory = workspace.directory / kills / "files"
    (directory.parent / "deaths").mkdir(parents=True)
    for rank in (1, 2):
        for name in ("existing", "extended"):
            workspace.write_file(f"{kills}/files/{name}.{rank}", "1\n")
        if seed % 2 == 1:  # An earlier job has left its results.
            for name in ("buffered", "formatted", "unformatted"):
                workspace.write_file(f"{kills}/files/{name}.{rank}", "earlier\n" * 20_000)
    workspace.write_file(f"{kills}/files/shared_log", "earlier\n")
    sites = [{"name": "home", "workers": 2}]
    configuration = workspace.write_configuration(sites, max_attempts=100, mpi_reissue={})
    job = ["metacomm", "run", "--config", configuration, "--output", directory.parent / "output", "--"]
    completed = workspace.run_command("env", "-C", directory, *job, program, seed, kills, timeout=1800)
    assert ("has died" in completed.stderr) == (kills != "none")
    contents = {"output": sorted(completed.stdout.splitlines())}
    for path in directory.rglob("*"):
        data = path.read_bytes() if path.is_file() else None
        if path.name.startswith(("timed", "shared_times")):
            data = re.sub(rb"@\d+\n", b"\n", data)
        contents[str(path.relative_to(directory))] = (
            sorted(data.splitlines()) if path.name in ("shared_log", "shared_times") else data
        )
    return contents


@pytest.mark.parametrize("seed", range(int(os.environ.get("METACOMM_SEED_COUNT", 2))))
@pytest.mark.parametrize(("language", "kills"), [("c", "points"), ("c", "timer"), ("fortran", "points")])
def test_files_and_output_do_not_depend_on_deaths(workspace, compile_program, language, kills, seed):
    if language == "c":
        program = compile_program("programs/mpi/file_worker.c", "-lsqlite3")
    else:
        program = compile_program("programs/mpi/fortran_file_worker.f90", compiler="mpifort.metacomm")
    expected_contents = run_file_workers(workspace, program, seed, "none")
    contents = run_file_workers(workspace, program, seed, kills)
    assert contents.keys() == expected_contents.keys()
    for name, data in contents.items():
        assert data == expected_contents[name], name
