"""A member has its own files and processes, and the version of the code that its run started with."""

import os
import shutil
import sys

import psutil
import pytest
from harness import disable_observer, wait_until
from table_support import find_processes, format_numbered_table, list_column, run_table, start_table


def format_waiting_script(directory, count):
    """Returns shell commands that wait until `count` members have reached them."""
    condition = f"[ $(ls {directory} | grep -c arrived-) -ge {count} ]"
    return f"touch {directory}/arrived-$METACOMM_UNIT_ID; until {condition}; do sleep 0.02; done"


@pytest.mark.parametrize(
    "path", ["$(dirname $0)/work", "catchment/old", "../work", "$TMPDIR/work", "$TMP/work"]
)
def test_concurrent_members_write_their_own_file(workspace, path):
    workspace.environment["TMP"] = str(workspace.directory)
    workspace.write_file("catchment/old", "old\n")
    wait = format_waiting_script(workspace.directory, 2)
    workspace.write_file("catchment/run.sh", f"echo $1 > {path}; {wait}; cat {path}\n")
    options = ["--scratch-directory", workspace.directory / "scratch"]
    job = run_table(workspace, format_numbered_table(2), "sh", "catchment/run.sh", "{x}", options=options)
    assert list_column(job, "stdout") == ["0\n", "1\n"]
    assert sorted(os.listdir(workspace.directory / "catchment")) == ["old", "run.sh"]
    assert (workspace.directory / "catchment/old").read_text() == "old\n"


def test_attempt_sees_nothing_of_the_previous_one(workspace):
    script = 'ls -A . .. "$TMPDIR" | grep -c left; '
    script += 'mkdir -p left/deep; touch ../left "$TMPDIR/left"; chmod 0 left .'
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}])
    job = run_table(workspace, format_numbered_table(3), "sh", "-c", script, configuration=configuration)
    assert list_column(job, "stdout") == ["0\n"] * 3


@pytest.mark.parametrize(
    "command", [["./run.sh"], ["{directory}/run.sh"], [sys.executable, "run.py"], ["./binary"]]
)
def test_program_that_reads_its_own_directory_gets_the_filled_template(workspace, command):
    workspace.write_file("input", "99\n")
    workspace.write_file("input.tpl", "{x}\n")
    workspace.write_file("run.sh", '#!/bin/sh\ncat "$(dirname "$(readlink -f "$0")")/input"\n', 0o755)
    workspace.write_file("run.py", "import reader\n")
    workspace.write_file(
        "reader.py",
        "import pathlib\npath = pathlib.Path(__file__).resolve().with_name('input')\n"
        "print(path.read_text(), end='')\n",
    )
    source = workspace.write_file(
        "binary.c",
        "#include <stdlib.h>\n"
        'int main(void) { return system("cat $(dirname $(readlink /proc/$PPID/exe))/input"); }',
    )
    workspace.run_command("cc", source, "-o", "binary")
    command = [word.format(directory=workspace.directory) for word in command]
    job = run_table(workspace, "x\n1\n2\n", *command, options=["--template", "input.tpl"])
    assert list_column(job, "stdout") == ["1\n", "2\n"]


def test_script_in_another_directory(workspace, tmp_path_factory):
    directory = tmp_path_factory.mktemp("model")
    (directory / "factor").write_text("3")
    (directory / "run.sh").write_text('cd "$(dirname "$0")"; echo $(($1 * $(cat factor))) > work; cat work')
    job = run_table(workspace, "x\n1\n2\n", "sh", directory / "run.sh", "{x}")
    assert list_column(job, "stdout") == ["3\n", "6\n"]
    assert not (directory / "work").exists()

    workspace.write_file("factor.tpl", "{x}")
    settings = {"options": ["--template", "factor.tpl"], "output": "second", "expected_status": 2}
    job = run_table(workspace, "x\n1\n", "sh", directory / "run.sh", "2", **settings)
    assert "may read the file factor beside it" in job.read_output()


def test_paths_in_cells_and_options(workspace):
    for index in range(3):
        workspace.write_file(f"cases/{index}/name", f"cases/{index}/value")
        workspace.write_file(f"cases/{index}/value", f"{index}0")
    workspace.write_file("offset", "+1")
    table = "file\n" + "".join(f"cases/{index}/name\n" for index in range(3))
    script = 'cat "$(cat "$1")" "${2#--offset=}"; rm "$1"'
    job = run_table(workspace, table, "sh", "-c", script, "sh", "{file}", "--offset=offset")
    assert list_column(job, "stdout") == ["00+1", "10+1", "20+1"]
    assert (workspace.directory / "cases/0/name").exists()


def test_file_from_a_cell_that_changes_during_the_run_fails_its_member(workspace):
    for name in "ab":
        workspace.write_file(name, "old")
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}])
    script = f'cat "$1"; if [ "$1" = a ]; then sleep 2.1; printf new > {workspace.directory}/b; fi'
    settings = {"configuration": configuration, "expected_status": 1}
    job = run_table(workspace, "file\na\nb\n", "sh", "-c", script, "sh", "{file}", **settings)
    assert list_column(job, "stdout")[0] == "old"
    assert "were modified after the run started, such as b;" in list_column(job, "error")[1]


def test_modified_files_from_cells_are_not_blamed_on_the_worker(workspace):
    """The file of the only saved member, with which the worker could be tested, is modified too."""
    names = [f"rain{index}" for index in range(30)]
    for name in names:
        workspace.write_file(name, "old")
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}])
    script = f'cat "$1"; sleep 2.1; touch {workspace.directory}/rain*'
    settings = {"configuration": configuration, "expected_status": 1}
    job = run_table(
        workspace, "\n".join(["file", *names, ""]), "sh", "-c", script, "sh", "{file}", **settings
    )
    assert list_column(job, "stdout") == ["old"] + [""] * (len(names) - 1)
    assert all("were modified after the run started" in error for error in list_column(job, "error")[1:])


def test_resume_notices_a_changed_file_from_a_cell(workspace):
    for name in "ab":
        workspace.write_file(name, "old")
    arguments = (workspace, "file\na\nb\n", "cat", "{file}")
    run_table(*arguments)
    workspace.write_file("a", "old")
    workspace.write_file("b", "new")
    assert "the cells of units 1 name" in run_table(*arguments, expected_status=2).read_output()
    assert list_column(run_table(*arguments, options=["--accept-changes"]), "stdout") == ["old", "new"]


def test_used_model_directory(workspace):
    workspace.write_file("model/input.tpl", "{x}\n")
    workspace.write_file("model/input", "old input\n")
    workspace.write_file("model/result", "old result\n")
    workspace.write_file("model/old.csv", "old table\n")
    workspace.write_file("model/listing", "old listing\n" * 20_000)
    (workspace.directory / "model/empty").mkdir()
    wait = format_waiting_script(workspace.directory, 2)
    script = f"cat input > listing; {wait}; cp listing empty/copy; "
    script += "cat empty/copy old.csv; [ {x} = 2 ] || touch result"
    options = ["--shared-input", "model:.", "--template", "model/input.tpl:input", "--output-file", "result"]
    job = run_table(
        workspace, format_numbered_table(4), "sh", "-c", script, options=options, expected_status=1
    )
    assert list_column(job, "stdout", "--status", "saved") == [f"{x}\nold table\n" for x in (0, 1, 3)]
    assert list_column(job, "error")[2] == "output result is missing"


@pytest.mark.parametrize("is_observed", [True, False])
def test_staged_files_are_like_copies(workspace, is_observed):
    model = workspace.write_file("model/cases/wet/rain", "x" * 100_000, 0o640).parents[2]
    workspace.write_file("model/tool", "1", 0o750)
    os.utime(model / "tool", ns=(0, 1_500_000_000_123_456_789))
    for link, destination in {"case": "cases/wet", "cases/up": "..", "later": "missing"}.items():
        (model / link).symlink_to(destination)
    script = "echo 1 > later; echo 2 >> case/rain; touch -r tool missing case/rain; "
    script += "find . -type f -printf '%p %m %n %s %T@\\n' -o -type l -printf '%p %l\\n' | sort"
    observation = {} if is_observed else disable_observer()
    configuration = workspace.write_configuration([{"name": "home", "workers": 2}], **observation)
    settings = {"options": ["--shared-input", "model:."], "configuration": configuration}
    job = run_table(workspace, format_numbered_table(3), "sh", "-c", script, **settings)
    expected_output = workspace.run_command("sh", "-c", f"cp -a model copy; cd copy; {script}").stdout
    assert list_column(job, "stdout") == [expected_output] * 3


def test_absolute_link_into_a_shared_directory_reaches_the_filled_template(workspace):
    path = workspace.write_file("model/input", "base")
    (path.parent / "fort.10").symlink_to(path)
    workspace.write_file("input.tpl", "{x}")
    options = ["--shared-input", "model:.", "--template", "input.tpl"]
    job = run_table(workspace, format_numbered_table(2), "cat", "fort.10", options=options)
    assert list_column(job, "stdout") == ["0", "1"]


def test_link_in_an_input_directory_reaches_the_filled_template(workspace):
    path = workspace.write_file("case/input", "base")
    (path.parent / "fort.10").symlink_to("input")
    workspace.write_file("input.tpl", "{x}")
    options = ["--input", "case:.", "--template", "input.tpl"]
    job = run_table(workspace, format_numbered_table(2), "cat", "fort.10", options=options)
    assert list_column(job, "stdout") == ["0", "1"]


def test_old_output_behind_a_staged_link_is_not_saved(workspace):
    workspace.write_file("model/results/flow", "42")
    (workspace.directory / "model/output").symlink_to("results")
    options = ["--shared-input", "model:.", "--output-column", "flow=output/flow"]
    job = run_table(workspace, "x\n1\n", "true", options=options, expected_status=1)
    assert list_column(job, "status") == ["failed"]


def test_large_input_is_stored_once_and_copied_for_the_member_that_writes_it(workspace):
    size = 257 << 20
    with (workspace.directory / "forcing").open("wb") as file:
        file.truncate(size)
    script = f"echo >> {workspace.directory}/executions; ln -s forcing link; "
    script += "case {x} in 1) echo >> link;; 2) echo > forcing;; esac; stat -c '%h %s' forcing"
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], max_attempts=1)
    settings = {"options": ["--shared-input", "forcing"], "configuration": configuration}
    job = run_table(workspace, format_numbered_table(4), "sh", "-c", script, **settings)
    assert list_column(job, "stdout") == [f"2 {size}\n", f"1 {size + 1}\n", "1 1\n", f"2 {size}\n"]
    assert (workspace.directory / "executions").read_text() == "\n" * 4
    shutil.rmtree(job.output_directory)


@pytest.mark.parametrize("kind", ["script", "module", "installed"])
def test_edit_in_place_does_not_reach_a_running_job(workspace, kind):
    gate = workspace.directory / "gate"
    wait = f"while [ $METACOMM_UNIT_ID != 0 ] && [ ! -e {gate} ]; do sleep 0.02; done"
    path = workspace.write_file(
        "bin/tool" if kind == "installed" else "tool", f"#!/bin/sh\n{wait}\necho old\n", 0o755
    )
    command = [path]
    if kind == "module":
        path = workspace.write_file("constants.py", "VERSION = 'old'\n")
        workspace.write_file(
            "model.py", f"import os, constants\nos.system('{wait}')\nprint(constants.VERSION)\n"
        )
        command = [sys.executable, "model.py"]
    job = start_table(workspace, format_numbered_table(8), *command)
    job.wait_for_saved_count(1)
    path.write_text(path.read_text().replace("old", "new"))
    job.kill_process("worker")
    gate.touch()
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["old\n"] * 8


def test_descendants_in_other_sessions_end_with_the_attempt(workspace):
    shutil.copy(shutil.which("sleep"), workspace.directory / "daemon")
    pids_path = workspace.write_file("pids", "")
    # It counts the earlier members' daemons that still run. The observer ignores paths below /proc.
    script = f"""count=0
    while read -r pid; do
      ! grep -qsF {workspace.directory}/daemon /proc/$pid/cmdline || count=$((count + 1))
    done < /proc/self/root{pids_path}
    echo $count
    setsid {workspace.directory}/daemon 1000 &
    echo $! >> /proc/self/root{pids_path}
    sleep {{x}}"""
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], max_attempts=1)
    settings = {"options": ["--timeout", "5s"], "configuration": configuration, "expected_status": 1}
    job = run_table(workspace, "x\n1000\n0\n0\n", "sh", "-c", script, **settings)
    assert list_column(job, "stdout", "--status", "saved") == ["0\n", "0\n"]
    assert len(pids_path.read_text().split()) == 3
    assert list_column(job, "error")[0].startswith("timeout")


@pytest.mark.parametrize("victim_index", [0, 1], ids=["reaper", "worker"])
def test_descendant_in_another_session_ends_with_its_worker(workspace, victim_index):
    marker = workspace.write_file("hold", "")
    script = f"if [ -e {marker} ]; then setsid sleep 1000 & wait; fi; echo done"
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], max_attempts=1)
    job = start_table(workspace, "x\n1\n2\n", "sh", "-c", f"{script} {{x}}", configuration=configuration)
    sleeper = wait_until(lambda: find_processes(workspace, "sleep"))[0]
    marker.unlink()
    with job.pause_process("master"):
        [parent for parent in sleeper.parents() if "table-rank" in parent.cmdline()][victim_index].kill()
        wait_until(lambda: not psutil.pid_exists(sleeper.pid), description="the descendant's death")
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["done 1\n", "done 2\n"]


def test_output_of_a_process_substitution_is_complete(workspace):
    script = "echo {x} > >(sleep 0.2; cat > result)"
    job = run_table(
        workspace, "x\n7\n", "bash", "-c", script, options=["--output-column", "result,shape=scalar"]
    )
    assert list_column(job, "result") == ["7"]


def test_output_that_is_finished_beside_an_idle_background_process_is_saved(workspace):
    script = "sleep 100 & (sleep 0.7; echo {x} > result) &"
    job = run_table(
        workspace, "x\n7\n", "sh", "-c", script, options=["--output-column", "result,shape=scalar"]
    )
    assert list_column(job, "result") == ["7"]


def test_standard_output_of_a_killed_background_process_is_not_saved(workspace):
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], max_attempts=1)
    script = "(while sleep 0.1; do echo {x}; done) &"
    job = run_table(workspace, "x\n7\n", "sh", "-c", script, configuration=configuration, expected_status=1)
    assert "still writing the standard output" in list_column(job, "error")[0]


def test_long_standard_output_stays_out_of_memory(workspace):
    script = "head -c 200000000 /dev/zero; "
    script += "awk '/RssAnon/ { print $2 }' /proc/$(ps -o ppid= $PPID | tr -d ' ')/status > kilobytes"
    options = [
        "--output-column",
        "kilobytes,shape=scalar",
        "--output-file",
        "-,size=200000000",
        "--discard-stdout",
    ]
    options += ["--check", "[ $(wc -c) = 200000000 ] && [ $(cat kilobytes) -lt 100000 ]"]
    run_table(workspace, "x\n1\n", "sh", "-c", script, options=options)


@pytest.mark.parametrize(
    ("site_settings", "environment", "expected"),
    [
        ({}, {}, "1 1"),
        ({"cores_per_worker": 3}, {}, "3 3"),
        ({"cores_per_worker": 3}, {"MKL_NUM_THREADS": "2"}, "3 2"),
        ({"cores_per_worker": 3}, {"OMP_NUM_THREADS": "5"}, "5"),
    ],
)
def test_thread_count(workspace, site_settings, environment, expected):
    inherited = {name: value for name, value in workspace.environment.items() if "_NUM_THREADS" not in name}
    workspace.environment = inherited | environment
    configuration = workspace.write_configuration([{"name": "home", "workers": 1} | site_settings])
    script = "echo $OMP_NUM_THREADS $MKL_NUM_THREADS"
    job = run_table(workspace, "x\n1\n", "sh", "-c", script, configuration=configuration)
    assert list_column(job, "stdout") == [expected + "\n"]
    assert "identical" in workspace.run_metacomm("rerun", "output", 0).stderr


@pytest.mark.parametrize("output_path", ["model/flow.txt", "model/*.txt"])
def test_old_output_in_an_input_directory_is_not_saved(workspace, output_path):
    workspace.write_file("model0/flow.txt", "42\n")
    options = ["--input", "model{unit_id}:model", "--output-column", f"flow={output_path}"]
    job = run_table(workspace, "x\n1\n", "true", options=options, expected_status=1)
    assert list_column(job, "status") == ["failed"]


def test_input_file_can_be_updated_in_place(workspace):
    workspace.write_file("state0", "41\n")
    options = ["--input", "state{unit_id}:state", "--output-column", "state,shape=scalar"]
    job = run_table(workspace, "x\n1\n", "sed", "-i", "s/1/2/", "state", options=options)
    assert list_column(job, "state") == ["42"]
