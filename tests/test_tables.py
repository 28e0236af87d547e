"""`metacomm run --table`: unmodified executables, from the parameter table to the saved outputs."""

import json
import random
import signal
import struct
import sys

import pytest
from harness import wait_until
from table_support import find_processes, format_numbered_table, list_column, run_table, start_table


def test_three_sites_with_kills_match_serial_runs(workspace):
    job = start_table(
        workspace,
        format_numbered_table(400),
        "sh",
        "-c",
        "sleep 0.03; ls; touch used; echo $(({x} * {x}))",
        configuration=workspace.write_three_site_configuration(2),
    )
    job.wait_for_saved_count(40)
    job.kill_process("worker", site="legacy")
    job.kill_process("gateway", site="arm")
    job.kill_process("master")
    job.wait_for_exit()
    job.verify_results()
    assert list_column(job, "stdout") == [f"{index * index}\n" for index in range(400)]


def test_cells_reach_the_command_as_they_are(workspace):
    cells = ["$(touch injected)", "a; b", "`id` *", 'say "x"', "{name}", "-n", "=1+1", "Ünï\ncode"]
    table = "name\n" + "".join('"' + cell.replace('"', '""') + '"\n' for cell in cells)
    job = run_table(workspace, table, "sh", "-c", 'printf %s "$1"; ls', "sh", "{name}")
    assert list_column(job, "stdout", "--raw-text") == cells
    assert list_column(job, "name")[5:7] == ["'-n", "'=1+1"]


def test_templates_and_shared_inputs(workspace):
    workspace.write_file("model.inp.tpl", "ptf ~\r\nn=~ N      ~;\r\n")
    workspace.write_file("run.json", '{"name": "{name}", "unit": {unit_id}}\n')
    forcing = random.Random(1).randbytes(300_000)
    workspace.write_file("data/forcing.bin", forcing)
    workspace.write_file(
        "model", "#!/bin/sh\ncat model.inp config/run.json\ncp data/forcing.bin copy.bin\n", 0o755
    )
    options = [
        "--template",
        "model.inp.tpl",
        "--template",
        "run.json:config/run.json",
        "--shared-input",
        "data",
    ]
    options += ["--shared-input", "model", "--output-file", "copy.bin"]
    configuration = workspace.write_three_site_configuration(1)
    table = "Calibration\r\n\r\nname;n\r\nbase;0,035\r\nwet;1,2D-03\r\n"
    job = run_table(workspace, table, "./model", options=options, configuration=configuration)
    workspace.run_metacomm("extract", "output", "--output", "files")
    assert (
        workspace.directory / "files/0/stdout"
    ).read_bytes() == b'n=     0.035;\r\n{"name": "base", "unit": 0}\n'
    assert (
        workspace.directory / "files/1/stdout"
    ).read_bytes() == b'n=   1.2E-03;\r\n{"name": "wet", "unit": 1}\n'
    assert (workspace.directory / "files/1/copy.bin").read_bytes() == forcing
    dataset = job.export_dataset()
    assert dataset.copy_bin.values[0].tobytes() == forcing
    assert list(dataset.n.values) == [0.035, 0.0012]


def test_script_in_the_working_directory_finds_its_modules(workspace):
    workspace.write_file("constants.py", "FACTOR = 3\n")
    workspace.write_file("model.py", "import sys, constants\nprint(int(sys.argv[1]) * constants.FACTOR)\n")
    assert list_column(run_table(workspace, "x\n1\n2\n", sys.executable, "model.py", "{x}"), "stdout") == [
        "3\n",
        "6\n",
    ]


def test_each_site_runs_its_own_executable_and_abi(workspace):
    model = "import struct, sys, time\ntime.sleep(0.05)\nx = int(sys.argv[2])\n"
    model += "open('out.bin', 'wb').write(b'head' + struct.pack(sys.argv[1], x, -x, 7, 8))\n"
    workspace.write_file("model.py", model)
    sites = [
        {"name": "x86", "workers": 1, "program": [sys.executable, "model.py", "<4q"]},
        {"name": "legacy", "abi": "ppc32", "workers": 1, "program": [sys.executable, "model.py", ">4i"]},
        {"name": "unprepared", "workers": 1, "program": ["./missing"], "command_prefix": ["env"]},
    ]
    settings = {"configuration": workspace.write_configuration(sites, max_attempts=1)}
    options = ["--output-array", "cells=out.bin,type=long,shape=2x2,offset=4"]
    table = format_numbered_table(40)
    job = run_table(workspace, table, "model", "{x}", options=options, expected_status=2, **settings)
    assert "--output-abi legacy=ppc32" in job.read_output()
    options += ["--output-abi", "legacy=ppc32"]
    dataset = run_table(workspace, table, "model", "{x}", options=options, **settings).export_dataset()
    assert dataset.cells.values.tolist() == [[[x, -x], [7, 8]] for x in range(40)]
    assert set(dataset.site.values) == {"x86", "legacy"}


def test_numeric_columns(workspace):
    script = "printf 'Title\\ntime, flow\\n0, {x}.5\\n1, 1.0D-2\\n' > flow.csv; echo 0.{x}"
    options = [
        "--output-column",
        "flow.csv,column=flow,shape=2,units=m3 s-1",
        "--output-column",
        "nse=-,shape=scalar",
    ]
    job = run_table(workspace, "x\n3\n9\n6\n", "sh", "-c", script, options=[*options, "--discard-stdout"])
    dataset = job.export_dataset("--where", "nse>0.5", "--where", "x!=6")
    assert dataset.flow.values.tolist() == [[9.5, 0.01]]
    assert dataset.flow.units == "m3 s-1" and "stdout" not in dataset


def test_invalid_outputs_are_not_saved_and_failures_are_grouped(workspace):
    workspace.write_file("nan.bin", struct.pack("2f", 1, float("nan")))
    script = f"""#!/bin/sh
        case $1 in
          good) head -c 8 /dev/zero > out.bin ;;
          short) head -c 4 /dev/zero > out.bin ;;
          nan) cp {workspace.directory}/nan.bin out.bin ;;
          rejected) head -c 8 /dev/zero > out.bin; echo unstable ;;
          crash) kill -SEGV $$ ;;
          error) printf 'ERROR 235: invalid value 0.%s\\nend\\n' $METACOMM_UNIT_ID > report; exit 200 ;;
        esac"""
    workspace.write_file("model", script, 0o755)
    options = ["--output-array", "out.bin,type=float,shape=2", "--require-finite", "--failure-file", "report"]
    options += ["--check", "! grep unstable"]
    table = "mode\ngood\nmissing\nshort\nnan\nrejected\ncrash\nerror\nerror\ngood\n"
    job = run_table(workspace, table, "./model", "{mode}", options=options, expected_status=1)
    assert list_column(job, "error") == [
        "",
        "output out.bin is missing",
        "output out.bin has 1 values; expected 2",
        "output out.bin has the value nan at index 1; expected finite values",
        "check command: exit status 1: unstable",
        "killed by signal 11 (Segmentation fault)",
        "exit status 200: ERROR 235: invalid value 0.6",
        "exit status 200: ERROR 235: invalid value 0.7",
        "",
    ]
    groups = json.loads(workspace.run_metacomm("failures", "output", "--json").stdout)
    assert [group["units"] for group in groups] == ["6-7", "1", "2", "3", "4", "5"]
    assert "--- report ---" in workspace.run_metacomm("failures", "output").stdout

    assert "exit status 200" in workspace.run_metacomm("rerun", "output", 7, expected_status=1).stderr
    assert "0.7" in (workspace.directory / "unit-7/report").read_text()
    assert "identical" in workspace.run_metacomm("rerun", "output", 0).stderr


def test_timeout_kills_the_process_group(workspace):
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], max_attempts=1)
    job = run_table(
        workspace,
        "x\n1000\n0\n",
        "sh",
        "-c",
        "trap '' TERM; sleep 1000 & sleep {x}",
        options=["--timeout", "2s"],
        configuration=configuration,
        expected_status=1,
    )
    assert [error[:7] for error in list_column(job, "error")] == ["timeout", ""]
    assert job.get_status()["worker_death_count"] == 0
    assert not workspace.find_live_processes()


def test_killed_worker_leaves_no_orphan(workspace):
    job = start_table(workspace, "x\n1\n", "sh", "-c", "(sleep 1000; true) & wait")
    sleeper = wait_until(lambda: find_processes(workspace, "sleep"))[0]
    worker = next(parent for parent in sleeper.parents() if "table-rank" in parent.cmdline())
    worker.kill()
    wait_until(lambda: sleeper not in workspace.find_live_processes(), description="the orphan's death")
    wait_until(lambda: find_processes(workspace, "sleep"), description="the second attempt")
    job.process.send_signal(signal.SIGINT)
    job.wait_for_exit(3)
    wait_until(lambda: not workspace.find_live_processes(), description="the exit of all processes")


def test_resume_append_and_refusals(workspace):
    command = ["sh", "-c", f"echo {{x}} | tee -a {workspace.directory}/executions"]
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}])
    settings = {"configuration": configuration}
    run_table(workspace, "x\n1\n2\n", *command, **settings)
    run_table(workspace, "\ufeffx\r\n\r\n1\r\n2", *command, **settings)
    for table, arguments, expected_text in [
        ("x\n1\n3\n", command, "rows of its table differ"),
        ("x\n1\n", command, "has 2 rows"),
        ("x\n1\n\n2\n", command, "may be an empty cell"),
        ("x\n1\n2\n3\n", command, "--append"),
        ("x\n1\n2\n", ["echo", "{x}"], "command"),
    ]:
        assert (
            expected_text
            in run_table(workspace, table, *arguments, expected_status=2, **settings).read_output()
        )
    job = run_table(workspace, "x\n1\n2\n3\n", *command, options=["--append"], **settings)
    job.verify_results()
    assert list_column(job, "stdout") == ["1\n", "2\n", "3\n"]
    assert sorted((workspace.directory / "executions").read_text().split()) == ["1", "2", "3"]


@pytest.mark.parametrize(
    ("table", "command", "options", "expected_text"),
    [
        ("a,b\n1,2\n3,\n", ["echo", "{b}"], [], "members.csv:3: row 2, column 2 (b): the cell is empty"),
        ("a,b\n1,2\n", ["echo", "{c}"], [], "no column 'c'"),
        ("a\n$(id)\n", ["bash", "-ec", "echo {a}"], [], "row 1, column 1 (a): the shell would interpret"),
        ("a\n0.123456\n", ["echo", "{a:5}"], [], "does not fit"),
        ("a\n1\n", ["./model"], [], "cannot execute ./model"),
        ("a\n1\n", ["true"], ["--output-file", "../out"], "not the relative path"),
        ("a\n1\n", ["true"], ["--output-array", "out,type=real"], "unknown type 'real'"),
        ("a\n1\n", ["true"], ["--template", "absent.tpl"], "absent.tpl: No such file"),
    ],
)
def test_invalid_request_starts_nothing(workspace, table, command, options, expected_text):
    job = run_table(workspace, table, *command, options=options, expected_status=2)
    assert expected_text in job.read_output()
    assert not job.output_directory.exists()


def test_scratch_directory_is_left_empty(workspace):
    workspace.write_file("forcing", "x" * 100_000)
    marker = workspace.write_file("hold", "")
    options = ["--shared-input", "forcing", "--scratch-directory", workspace.directory / "scratch"]
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}])
    script = f"if [ -e {marker} ]; then sleep 1000; fi; wc -c < forcing"
    job = start_table(workspace, "x\n1\n", "sh", "-c", script, options=options, configuration=configuration)
    wait_until(lambda: find_processes(workspace, "sleep"))
    marker.unlink()
    job.kill_process("worker")
    job.wait_for_exit()
    assert list_column(job, "stdout") == ["100000\n"]
    assert not list((workspace.directory / "scratch").iterdir())


def test_run_leaves_the_standard_input_to_its_script(workspace):
    workspace.write_file("members.csv", format_numbered_table(2))
    loop = """printf 'a\\nb\\n' | while read name; do
        metacomm run --workers 1 --output "$name" --table members.csv -- echo {x}
    done"""
    workspace.run_command("sh", "-c", loop)
    for name in ("a", "b"):
        workspace.run_metacomm("verify", name)
    refusal = workspace.run_metacomm("export", "a", "--units", "0-9", expected_status=2)
    assert "unit 9 does not exist; the run has 2 units" in refusal.stderr
