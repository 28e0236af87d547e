"""A worker keeps the staged files between members, and nothing that one member does reaches the next."""

import os
import shutil
import sys
import tempfile

import pytest
from harness import SOURCE_DIRECTORY
from study_file_support import list_cells, run_study, write_study
from table_support import format_numbered_table, list_column, run_table

MEMBER_COUNT = 24


@pytest.fixture
def memory_directory():
    directory = tempfile.mkdtemp(dir="/dev/shm")
    yield directory
    shutil.rmtree(directory)


def write_model(workspace):
    """Returns the command, without the seed."""
    for index in range(6):
        workspace.write_file(f"model/{index % 2}/{index // 2}", str(index) * (100_000 if index > 3 else 10))
    workspace.write_file("kept", "no member changes this file")
    shutil.copy(SOURCE_DIRECTORY / "tests/programs/random_member.py", workspace.directory)
    (workspace.directory / "outside").mkdir()
    return [sys.executable, "-IS", "random_member.py"]


def check_outputs(outputs):
    digests, versions = zip(*map(str.split, outputs), strict=True)
    assert len(digests) == MEMBER_COUNT
    assert len(set(digests)) == 1
    assert len(set(versions)) < MEMBER_COUNT / 2


@pytest.mark.parametrize("is_in_memory", [False, True])
def test_random_actions_of_a_member_never_reach_the_next(workspace, memory_directory, is_in_memory):
    command = [*write_model(workspace), "{x}", workspace.directory / "outside"]
    options = ["--shared-input", "model", "--shared-input", "kept"]
    options += ["--scratch-directory", memory_directory] * is_in_memory
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], ignored_paths=["outside"])
    job = run_table(
        workspace, format_numbered_table(MEMBER_COUNT), *command, options=options, configuration=configuration
    )
    check_outputs(list_column(job, "stdout"))


def test_random_actions_never_reach_the_next_member_of_a_stage(workspace):
    command = [*write_model(workspace), "{x}", str(workspace.directory / "outside")]
    workspace.write_file("members.csv", format_numbered_table(MEMBER_COUNT))
    stage = f'command = {command!r}\nshared_input = ["model", "kept"]\n'
    write_study(
        workspace,
        f'table = "members.csv"\n[[stage]]\nname = "a"\n{stage}'
        f'[[stage]]\nname = "b"\n{stage}input = ["{{a.stdout}}:upstream"]\n',
    )
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], ignored_paths=["outside"])
    job = run_study(workspace, configuration=configuration)
    for name in "ab":
        check_outputs(list_cells(job, name, "stdout"))


def test_large_file_that_members_open_for_update_is_copied_once(workspace):
    size = 257 << 20
    if shutil.disk_usage(workspace.directory).free < 4 * size * os.cpu_count():
        pytest.skip("the file stays a link, for lack of space")
    with (workspace.directory / "terrain").open("wb") as file:
        file.truncate(size)
    # Member 3 writes, and restores the time.
    script = (
        "exec 3<> terrain; echo $(head -c 1 terrain | tr '\\0' 0) $(stat -c '%h %i:%.Z' terrain); "
        "[ {x} != 3 ] || (touch -r terrain time; echo 1 >&3; touch -r time terrain)"
    )
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}])
    options = ["--shared-input", "terrain"]
    job = run_table(
        workspace, format_numbered_table(6), "sh", "-c", script, options=options, configuration=configuration
    )
    first_bytes, link_counts, versions = zip(*map(str.split, list_column(job, "stdout")), strict=True)
    assert (first_bytes, link_counts) == (("0",) * 6, ("1",) * 6)
    assert len(set(versions)) == 2
