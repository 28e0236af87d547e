"""What the members of a stage get from earlier stages, and the promises of a table run for each stage."""

import hashlib
import random
import shutil
import struct
import sys

import pytest
import xarray
from checkpoint_support import wait_for_checkpoint, write_configuration
from harness import SOURCE_DIRECTORY, wait_until
from launcher_support import hold_unit
from simulated_hosts import HOSTS, ORIGIN, SimulatedHosts
from study_file_support import list_cells, run_study, start_study, write_study
from table_support import find_processes


def test_members_get_scalars_files_and_their_row(workspace):
    workspace.write_file(
        "produce",
        '#!/bin/sh\necho "${1}e5"; echo "0.$1" > ratio.txt; printf "1 2 $1" > "series-$1.txt"\n'
        'mkdir -p out/maps; echo "a$1" > out/maps/a; echo "b$1" > out/b.log; echo "c$1" > out/c.log\n',
        0o755,
    )
    workspace.write_file("model.ini.tpl", "[{a.ratio:6}] {x} {unit_id}\n")
    write_study(
        workspace,
        """
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["./produce", "{x}"]
        output_column = ["peak=-,shape=scalar", "ratio=ratio.txt,shape=scalar,type=float",
                         "series=series-{x}.txt"]
        output_file = ["maps=out/maps", "logs=out/*.log"]
        [[stage]]
        name = "b"
        where = ["a.series[2]>=2"]
        command = ["sh", "-c", '''echo {a.peak} {unit_id} $METACOMM_UNIT_ID $(({seed} == METACOMM_SEED)) \\
            $(basename {a.series}) $(basename {a.maps}) \\
            $(cat model.ini {a.series} {a.maps}/a {a.logs}/* in/2 stdout)''']
        template = ["model.ini.tpl"]
        input = ["{a.series}:in/2", "{a.stdout}"]
        [[stage]]
        name = "c"
        command = ["sh", "-c", 'echo $# "[${1##*/}]" $(ls)', "sh", "{b.stdout?}"]
        input = ["{b.stdout?}:b.txt"]
        """,
    )
    job = run_study(workspace)
    assert list_cells(job, "b", "stdout") == [
        "",
        "200000 1 1 1 series-2.txt maps [ 0.2] 2 1 1 2 2a2 b2 c2 1 2 22e5\n",
        "300000 2 2 1 series-3.txt maps [ 0.3] 3 2 1 2 3a3 b3 c3 1 2 33e5\n",
    ]
    assert list_cells(job, "c", "stdout") == ["1 []\n", "1 [stdout] b.txt\n", "1 [stdout] b.txt\n"]
    assert not any("metacomm" in name for name in job.export_rows("--stage", "a")[0])


def test_group_gets_one_argument_for_each_row(workspace):
    workspace.write_file("years.csv", "year,level\n2002,20\n2001,10\n2003,30\n")
    workspace.write_file(
        "show", '#!/bin/sh\nfor word; do cat "$word" 2>/dev/null || echo "$word"; done | xargs\n', 0o755
    )
    write_study(
        workspace,
        """
        table = "rows.csv"
        [[stage]]
        name = "tide"
        table = "years.csv"
        command = ["echo", "{level}"]
        output_column = ["level=-,shape=scalar"]
        [[stage]]
        name = "event"
        where = ["x!=3"]
        command = ["echo", "{x}0"]
        output_column = ["peak=-,shape=scalar"]
        [[stage]]
        name = "year"
        group_by = "year"
        join = { tide = "year" }
        command = ["./show", "{unit_id}:{year}:{tide.level}", "{x}", "{event.peak}",
                   "{event.stdout}", "{note}"]
        """,
        "x,year,note\n1,2001,one.txt\n2,2002,two\n3,2003,three\n4,2001,four\n",
    )
    workspace.write_file("one.txt", "first\n")
    job = run_study(workspace)
    assert [(row["year"], row["status"], row["stdout"]) for row in job.export_rows("--stage", "year")] == [
        ("2001", "saved", "0:2001:10 1 4 10 40 10 40 first four\n"),
        ("2002", "saved", "1:2002:20 2 20 20 two\n"),
        ("2003", "skipped", ""),
    ]


def test_stage_updates_a_file_in_place_and_runs_a_built_program(workspace):
    workspace.write_file("model.ini.tpl", "{a.whole:6}|{a.third:6}\n")
    text = """
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["sh", "-c", '''echo cold > state; mkdir bin; echo stale > bin/result.txt
            printf '#!/bin/sh\\necho warm >> state; cat model.ini' > bin/model; echo 12 0.333333333''']
        output_file = ["state=state,store=temporary", "bin=bin,store=site"]
        output_column = ["whole=-,column=1,shape=scalar", "third=-,column=2,shape=scalar"]
        [[stage]]
        name = "b"
        command = ["sh", "-c", "./model; ls | grep -qx result.txt || echo new > result.txt"]
        input = ["{a.state}", "{a.bin}:."]
        template = ["model.ini.tpl"]
        output_file = ["state=state", "result=result.txt"]
        """
    write_study(workspace, text, "x\n1\n")
    job = run_study(workspace, expected_status=1)
    assert "{a.third}: '0.333333333' does not fit" in list_cells(job, "b", "error")[0]
    write_study(workspace, text + "round_to_field = true", "x\n1\n")
    [row] = run_study(workspace, "--accept-changes").export_rows("--stage", "b")
    assert (row["stdout"], row["state"], row["result"]) == ("  12.0|.33333\n", "cold\nwarm\n", "new\n")


def write_conversion_study(workspace, contents, declaration, producer_abi, reader_abi):
    workspace.write_file("values.bin", contents)
    write_study(
        workspace,
        f"""
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["cp", "values.bin", "out.bin"]
        output_array = ["values=out.bin,{declaration}"]
        output_abi = ["here={producer_abi}"]
        [[stage]]
        name = "b"
        command = ["cp", "{{a.values}}", "copy.bin"]
        output_file = ["copy=copy.bin"]
        output_abi = ["here={reader_abi}"]
        """,
        "x\n1\n",
    )
    return workspace.write_configuration([{"name": "here", "workers": 1}])


@pytest.mark.parametrize(
    ("declaration", "contents", "expected"),
    [
        ("format=raw,type=float", struct.pack(">2f", 1.5, -3), struct.pack("<2f", 1.5, -3)),
        ("format=raw,type=long,store=temporary", struct.pack(">2i", 7, -8), struct.pack("<2q", 7, -8)),
        ("format=fortran,type=long", struct.pack(">4i", 8, 7, -8, 8), struct.pack("<i2qi", 16, 7, -8, 16)),
        ("type=double", struct.pack(">idi", 8, 0.1, 8) * 2, struct.pack("<idi", 8, 0.1, 8) * 2),
    ],
    ids=["float", "stored_long", "fortran", "detected_fortran"],
)
def test_array_is_converted_to_the_abi_of_its_reader(workspace, declaration, contents, expected):
    run_study(
        workspace, configuration=write_conversion_study(workspace, contents, declaration, "ppc32", "x86_64")
    )
    workspace.run_metacomm("extract", "output", "--stage", "b", "--output", "files")
    assert (workspace.directory / "files/0/copy.bin").read_bytes() == expected


@pytest.mark.parametrize(
    ("declaration", "expected_message"),
    [("type=long", "cannot hold the value 5000000000"), ("type=long,offset=8", "bytes of an unknown type")],
)
def test_conversion_that_would_lose_data_is_refused(workspace, declaration, expected_message):
    contents = struct.pack("<3q", 1, 5_000_000_000, 2)
    configuration = write_conversion_study(
        workspace, contents, "format=raw," + declaration, "x86_64", "ppc32"
    )
    job = run_study(workspace, configuration=configuration, expected_status=1)
    assert expected_message in list_cells(job, "b", "error")[0]


def test_stages_have_their_own_shared_inputs_checks_and_programs(workspace):
    workspace.write_file("first/model.ini", "first\n")
    workspace.write_file("second/model.ini", "second\n")
    write_study(
        workspace,
        """
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["sh", "-c", "cat model.ini; echo {x}"]
        shared_input = ["first:."]
        check = "! grep -qx 30"
        [[stage]]
        name = "b"
        command = ["false", "{a.stdout}", "model.ini"]
        program = { x86 = ["cat"], legacy = ["cat"], arm = ["cat"] }
        shared_input = ["second:."]
        """,
        "x\n" + "".join(f"{x}\n" for x in range(31)),
    )
    configuration = workspace.write_three_site_configuration(1)
    job = run_study(workspace, configuration=configuration, expected_status=1)
    assert list_cells(job, "b", "stdout") == [f"first\n{x}\nsecond\n" for x in range(30)] + [""]
    assert "check command" in list_cells(job, "a", "error")[30]
    run_study(workspace, configuration=configuration, expected_status=1)


LOGGED_STUDY = """
    table = "rows.csv"
    [[stage]]
    name = "a"
    command = ["./model", "a", "{x}", "0"]
    output_column = ["y=-,shape=scalar"]
    [[stage]]
    name = "b"
    command = ["./model", "b", "{a.y}", "{z}"]
    shared_input = ["offset.txt"]
    output_column = ["y=-,shape=scalar"]
    """
LOGGED_MODEL = """#!/bin/sh
echo "$1$METACOMM_UNIT_ID" >> "$EXECUTIONS"
echo $(($2 * 2 + $3 + $(cat offset.txt 2>/dev/null || echo 0)))
"""


def test_resume_repeats_only_what_an_edit_changes(workspace):
    execution_path = workspace.directory / "executions"
    workspace.environment["EXECUTIONS"] = str(execution_path)
    workspace.write_file("model", LOGGED_MODEL, 0o755)
    workspace.write_file("offset.txt", "0\n")

    def resume_study(option, expected_refusal, table):
        write_study(workspace, LOGGED_STUDY, table)
        if expected_refusal:
            assert expected_refusal in run_study(workspace, expected_status=2).read_output()
        workspace.write_file("executions", "")
        return list_cells(run_study(workspace, *option), "b", "y"), set(execution_path.read_text().split())

    assert resume_study([], "", "x,z\n1,0\n2,0\n") == (["4", "8"], {"a0", "a1", "b0", "b1"})
    table = "x,z\n1,0\n2,0\n3,0\n"
    values, executions = resume_study(["--append"], "add --append", table)
    # The check of a resumed context may repeat the first unit.
    assert (values, executions - {"a0", "b0"}) == (["4", "8", "12"], {"a2", "b2"})
    table = "x,z\n1,0\n2,1\n4,0\n"
    values, executions = resume_study(["--accept-changes"], "the rows of the stage a", table)
    assert (values, executions - {"a0", "b0"}) == (["4", "9", "16"], {"b1", "a2", "b2"})
    workspace.write_file("offset.txt", "100\n")
    values, executions = resume_study(["--accept-changes"], "input files of the stage b", table)
    assert (values, executions - {"a0"}) == (["104", "109", "116"], {"b0", "b1", "b2"})
    workspace.write_file("model", LOGGED_MODEL.replace("* 2", "* 3"), 0o755)
    assert resume_study(["--accept-changes"], "executable of the stage a", table)[0] == ["109", "119", "136"]
    assert "earlier revision" not in workspace.run_metacomm("export", "output", "--stage", "b").stderr
    assert resume_study(["--recompute"], "", table) == (
        ["109", "119", "136"],
        {"a0", "a1", "a2", "b0", "b1", "b2"},
    )

    write_study(workspace, LOGGED_STUDY.replace('name = "b"', 'name = "c"'), table)
    assert "its stages are a, b" in run_study(workspace, "--accept-changes", expected_status=2).read_output()
    completed = workspace.run_metacomm(
        "run", "--output", "output", "--table", "rows.csv", "--", "echo", expected_status=2
    )
    assert "different run" in completed.stderr


def test_rows_are_appended_to_a_running_study(workspace):
    workspace.environment["RELEASE"] = str(workspace.directory / "release")
    # With a side effect, the held member gets no copy, which would occupy the idle worker.
    script = """#!/bin/sh
        echo > "$RELEASE.$1"
        while [ $1 = 2 ] && [ ! -p "$RELEASE" ]; do sleep 0.05; done
        cat rain
        """
    workspace.write_file("model", script, 0o755)
    text = """
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["./model", "{x}"]
        input = ["rain/{x}:rain"]
        output_column = ["y=-,shape=scalar"]
        [[stage]]
        name = "sum"
        group_by = "year"
        command = ["echo", "{a.y}"]
        """
    for x in range(1, 5):
        workspace.write_file(f"rain/{x}", f"{x}0\n")
    table = "x,year\n1,2001\n2,2002\n"
    write_study(workspace, text, table)
    configuration = workspace.write_configuration([{"name": "here", "workers": 2}], ignored_paths=["release"])
    job = start_study(workspace, configuration=configuration)
    job.wait_for_saved_count(2)
    write_study(workspace, text, table + "3,2001\n4,2003\n")
    assert (
        "add --append" in run_study(workspace, configuration=configuration, expected_status=2).read_output()
    )
    appending_job = start_study(workspace, "--append", configuration=configuration)
    wait_until(lambda: "rows now" in appending_job.read_output())
    wait_until(lambda: list_cells(job, "sum", "stdout") == ["10 30\n", "40\n"])
    workspace.run_command("mkfifo", "release")
    job.wait_for_exit()
    appending_job.wait_for_exit()
    assert list_cells(job, "sum", "stdout") == ["10 30\n", "20\n", "40\n"]


def test_member_of_a_later_stage_continues_from_its_checkpoint(workspace):
    workspace.write_file(
        "model",
        '#!/bin/sh\nif [ -f state ]; then echo "restored $(cat state)"; exit; fi\n'
        'cp "$1" new; mv new state; while :; do sleep 1; done\n',
        0o755,
    )
    write_study(
        workspace,
        """
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["echo", "{x}"]
        [[stage]]
        name = "b"
        command = ["./model", "{a.stdout}"]
        checkpoint = ["state"]
        """,
        "x\n7\n",
    )
    job = start_study(workspace, configuration=write_configuration(workspace))
    wait_for_checkpoint(workspace)
    job.kill_process("worker")
    job.wait_for_exit()
    assert list_cells(job, "b", "stdout") == ["restored 7\n"]


def test_appended_study_outlives_the_only_host_with_its_input_files(workspace):
    hold_path, terrain = hold_unit(workspace), random.Random(0).randbytes(3_500_000)
    workspace.write_file("private/terrain.bin", terrain)
    for x in range(12):
        workspace.write_file(f"private/rain/{x}", f"rain {x}\n")
        workspace.write_file(f"private/tide/{x}", f"tide {x}\n")
    # The link leads to the files only in the working directory of the origin's processes.
    (workspace.directory / "inputs").symlink_to("/proc/self/cwd/private")
    text = f"""
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["sh", "-c", "while test -e {hold_path}; do sleep 0.1; done; cat rain"]
        input = ["inputs/rain/{{x}}:rain"]
        [[stage]]
        name = "b"
        command = ["sh", "-c", "cat {{a.stdout}} tide; sha256sum < terrain.bin"]
        input = ["inputs/tide/{{x}}:tide"]
        shared_input = ["inputs/terrain.bin:terrain.bin"]
        """
    study = write_study(workspace, text, "x\n" + "".join(f"{x}\n" for x in range(8)))
    hosts = SimulatedHosts(workspace, "ssh", [], options=["--study", study, "--append"])
    hosts.start()
    hosts.wait_for_takeover_availability(ORIGIN)
    write_study(workspace, text, "x\n" + "".join(f"{x}\n" for x in range(12)))
    appending_job = hosts.start()
    wait_until(lambda: "rows now" in appending_job.read_output())
    hosts.wait_for_takeover_availability(ORIGIN)

    hosts.kill_host(ORIGIN, loses_disk=True)
    shutil.rmtree(workspace.directory / "private")
    hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    hold_path.unlink()
    hosts.wait_for_exit(HOSTS[-1])
    digest = hashlib.sha256(terrain).hexdigest()
    expected = [f"rain {x}\ntide {x}\n{digest}  -\n" for x in range(12)]
    assert list_cells(hosts.get_job(HOSTS[-1]), "b", "stdout") == expected


def test_killed_worker_leaves_nothing_of_any_stage(workspace):
    hold_path, scratch_root = hold_unit(workspace), workspace.directory / "scratch"
    write_study(
        workspace,
        f"""
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["echo", "{{x}}"]
        scratch_directory = "{scratch_root}"
        [[stage]]
        name = "b"
        command = ["echo", "{{a.stdout}}"]
        scratch_directory = "{scratch_root}"
        [[stage]]
        name = "c"
        command = ["sh", "-c", "touch started; while test -e {hold_path}; do sleep 999; done", "{{b.stdout}}"]
        scratch_directory = "{scratch_root}"
        """,
        "x\n1\n",
    )
    job = start_study(
        workspace, configuration=workspace.write_configuration([{"name": "here", "workers": 1}])
    )
    wait_until(lambda: find_processes(workspace, "sleep"))
    assert len(list(scratch_root.glob("*/*/started"))) == 1
    hold_path.unlink()
    job.kill_process("worker")
    job.wait_for_exit()
    wait_until(lambda: not workspace.find_live_processes() and not list(scratch_root.iterdir()))


def test_changed_file_that_a_later_stage_has_read_is_refused(workspace):
    path = workspace.write_file("elsewhere/levee.txt", "3\n")
    text = f"""
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["echo", "{{x}}"]
        [[stage]]
        name = "b"
        command = ["sh", "-c", "cat {{a.stdout}} {path}"]
        """
    write_study(workspace, text)
    run_study(workspace)
    path.write_text("4\n")
    write_study(workspace, text, "x\n1\n2\n3\n4\n")
    assert "levee.txt" in run_study(workspace, "--append", expected_status=2).read_output()
    assert list_cells(run_study(workspace, "--recompute"), "b", "stdout") == [
        f"{x}\n4\n" for x in range(1, 5)
    ]


def test_basin_example_ends_with_a_map(workspace):
    directory = shutil.copytree(SOURCE_DIRECTORY / "examples/basin_study", workspace.directory / "basin")
    (workspace.directory / "bin").mkdir()
    (workspace.directory / "bin/python3").symlink_to(sys.executable)
    workspace.environment["PATH"] = f"{workspace.directory}/bin:{workspace.environment['PATH']}"
    workspace.run_command("basin/run.sh", "--workers", 4, timeout=600)
    assert (directory / "hazard.png").read_bytes().startswith(b"\x89PNG")
    costs = [float(line.split(",")[-2]) for line in (directory / "damage.csv").read_text().splitlines()[1:]]
    hazard = xarray.load_dataset(directory / "results/summaries/hazard.nc")
    assert 50 < len(costs) < 100
    # Each flood covers the channel, and the deepest one is the deepest in every cell.
    assert hazard["depth_exceedance_count"].max() == len(costs)
    for depth, cost in zip([hazard["depth_maximum"], *hazard["depth_largest"]], [-1, -2, -10], strict=True):
        assert 1000 * float(depth.sum()) == pytest.approx(sorted(costs)[cost], abs=1)
