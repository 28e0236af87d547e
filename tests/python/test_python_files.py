"""A repeated call is refused if a file that it depends on has changed."""

import shutil
from pathlib import Path

import numpy
import pytest
from harness import Job
from python_scripts import RUN


def test_edit_of_an_input_file_is_refused(workspace, run_script):
    script = """
        from pathlib import Path

        TERRAIN = Path("terrain").absolute()

        def simulate(member, rain):
            with open("trace", "a") as trace:
                print(member, file=trace)
            return sum(int(open(path).read()) for path in (member, rain, TERRAIN, "soil"))

        options = {"shared": {"rain": "rain"}, "workers": 1, "accept_changes": len(sys.argv) > 1}
        print(metacomm.map(simulate, {"member": ["member"]}, output="output", **options)["value"][0])
    """
    names = ["member", "rain", "terrain", "soil"]
    for name in [*names, "trace"]:
        workspace.write_file(name, "1")
    assert run_script(script).stdout == "4\n"
    for name in names:
        workspace.write_file(name, "1")
    assert run_script(script).stdout == "4\n"
    for name in names:
        workspace.write_file(name, "2")
    refusal = run_script(script, expected_status=1).stderr
    assert "in: file member, file rain, file soil, file terrain." in refusal
    workspace.run_metacomm("retry", "output", "--units", 0)
    assert run_script(script, "accept").stdout == "8\n"
    assert [
        row["revision"]
        for row in Job(workspace, workspace.directory / "output", None).export_rows("--provenance")
    ] == ["2"]


@pytest.mark.parametrize(
    ("expression", "change"),
    [
        ("open('forcing/rain').read()", "mv forcing old && mv other forcing"),
        ("open('forcing/rain').read()", "echo 9 > forcing/rain && chmod -R g+w output"),
        ("(DIRECTORY / 'rain').read_text()", "echo 9 > forcing/rain"),
        ("open('gnicrof'[::-1] + '/rain').read()", "echo 9 > forcing/rain"),
        ("subprocess.check_output(f'./model {x}', shell=True)", "echo 'exit' >> model"),
    ],
)
def test_other_ways_to_change_a_file_are_refused(workspace, run_script, expression, change):
    commands = "mkdir forcing other; echo 1 > forcing/rain; echo 9 > other/rain; echo 'echo 1' > model"
    workspace.run_command("sh", "-c", commands + "; chmod +x model")
    script = "import pathlib, subprocess\nDIRECTORY, output = pathlib.Path('forcing'), 'output'\n"
    script += f"def simulate(x):\n    return int({expression})" + RUN
    assert run_script(script).stdout == "[1, 1]\n"
    workspace.run_command("sh", "-c", change)
    assert "differs in: file " in run_script(script, expected_status=1).stderr


@pytest.mark.parametrize(
    "expression",
    ["open('rain', 'rb', buffering=0)", "mmap.mmap(os.open('rain', os.O_RDONLY), 0, prot=mmap.PROT_READ)"],
)
def test_edit_of_a_file_that_a_worker_keeps_open_is_refused(workspace, run_script, expression):
    workspace.write_file("rain", "1")
    script = f"""
        import functools, mmap, threading

        @functools.cache
        def open_rain():
            return {expression}

        def simulate(x):
            rain = open_rain()
            if x == 2:
                os.makedirs("started", exist_ok=True)
                while not os.path.exists("edited"):
                    time.sleep(0.01)
            rain.seek(0)
            return len(rain.read())

        def edit_rain():
            while not os.path.exists("started"):
                time.sleep(0.01)
            open("rain", "r+b", buffering=0).write(b"2")
            os.mkdir("edited")

        threading.Thread(target=edit_rain).start()
        metacomm.map(simulate, {{"x": [1, 2]}}, output="output", workers=1)
    """
    assert "file rain (" in run_script(script, expected_status=1).stderr


def test_trace_of_a_killed_script_is_not_compared(workspace, run_script):
    script = """
        def simulate(item):
            return open("trace", "a").write("line")

        with metacomm.Pool(output="output", workers=1) as pool:
            print(pool.map(simulate, [0]), flush=True)
            if len(sys.argv) > 1:
                os.kill(os.getpid(), 9)
            pool.map(simulate, [1])
    """
    workspace.write_file("trace", "of an earlier experiment")
    run_script(script, "kill", expected_status=-9)
    assert [run_script(script).stdout for _ in range(2)] == ["[4]\n"] * 2


def test_file_that_the_script_writes_before_each_call_is_compared(run_script):
    script = """
        with metacomm.Pool(output="output", workers=1) as pool:
            for rain in sys.argv[1:]:
                open("rain", "w").write(rain)
                print(*pool.map(lambda item: open("rain").read(), [0]))
    """
    assert [run_script(script, 1, 2).stdout for _ in range(2)] == ["1\n2\n"] * 2
    for arguments, expected_output in [((5, 6), ""), ((1, 1), "1\n")]:
        completed = run_script(script, *arguments, expected_status=1)
        assert completed.stdout == expected_output and "differs in: file rain" in completed.stderr


def test_lazy_dataset_is_identified_by_its_file(workspace, python, run_script):
    write_dataset = (
        "import sys, xarray; xarray.Dataset({'p': ('t', [int(sys.argv[1])])}).to_netcdf('rain.nc')"
    )
    script = "import xarray\nrain, output = xarray.open_dataset('rain.nc', lock=False), 'output'\n"
    script += "def simulate(x):\n    return x * int(rain.p.sum())" + RUN
    workspace.run_command(python, "-c", write_dataset, 3)
    assert [run_script(script).stdout for _ in range(2)] == ["[3, 6]\n"] * 2
    workspace.run_command(python, "-c", write_dataset, 4)
    assert "differs in: file " in run_script(script, expected_status=1).stderr


def test_reinstalled_package_with_the_same_version_is_refused(workspace, run_script):
    script = (
        "sys.path.append('site-packages')\nimport routing\nsimulate, output = routing.route, 'output'" + RUN
    )
    (workspace.directory / "site-packages/lab_models-1.0.dist-info").mkdir(parents=True)

    def install_package(factor):
        workspace.write_file("site-packages/routing.py", f"def route(x):\n    return {factor} * x\n")
        workspace.write_file(
            "site-packages/lab_models-1.0.dist-info/RECORD", f"routing.py,sha256={factor},30\n"
        )

    install_package(2)
    assert run_script(script).stdout == "[2, 4]\n"
    install_package(30)
    assert "package routing" in run_script(script, expected_status=1).stderr


@pytest.mark.parametrize("kind", ["link", "copy"])
def test_numpy_on_the_search_path_needs_no_metadata(workspace, run_script, kind):
    source, target = Path(numpy.__file__).parent, workspace.directory / "modules/numpy"
    target.parent.mkdir()
    if kind == "link":
        target.symlink_to(source)
    else:
        shutil.copytree(source, target, ignore=shutil.ignore_patterns("tests"))
    workspace.environment["PYTHONPATH"] = str(target.parent)
    script = "simulate, output = lambda x: numpy.sum(numpy.ones(2, int)) * x, 'output'" + RUN
    assert run_script(script).stdout == "[2, 4]\n"


def test_package_is_installed_if_a_record_of_another_name_lists_it(workspace, run_script):
    # A module of the user's would be refused for its generator.
    workspace.write_file(
        "modules/routing.py",
        "import random\nsource = random.Random()\ndef route(x):\n    return source and 2 * x\n",
    )
    workspace.write_file("modules/lab_models-1.0.dist-info/RECORD", "routing.py,sha256=1,30\n")
    script = "sys.path.append('modules')\nimport routing\nsimulate, output = routing.route, 'output'" + RUN
    assert run_script(script).stdout == "[2, 4]\n"
