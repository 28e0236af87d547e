"""The processes that Python units start keep the code that the launch began with."""

import pytest
from harness import Job
from python_scripts import write_script

# Units after the first wait for `gate`. The observer ignores paths below /proc.
SCRIPT = """
    import os, subprocess, sys, time

    def simulate(x, command):
        while x > 0 and not os.path.exists("/proc/self/cwd/gate"):
            time.sleep(0.02)
        return int(subprocess.check_output(["sh", "-ec", command, "sh", str(x)]))

    options = {"output": "output", "workers": 2, "shared": {"command": sys.argv[1]}}
    print(metacomm.map(simulate, {"x": list(range(6))}, **options)["value"][:].tolist())
"""
PRINTER_SOURCE = '#include <stdio.h>\nint main(void) { printf("%d", VERSION); }\n'
LINKED_SOURCE = """
#include <stdio.h>
int get_version(void);
int main(void) { printf("%d", get_version() == VERSION ? VERSION : 0); }
"""
BUILD_PROGRAM = "cc -DVERSION=$VERSION printer.c -o bin/model"
BUILD_WITH_LIBRARY = """
    echo "int get_version(void) { return $VERSION; }" | cc -shared -fPIC -x c - -o lib/libversion.so
    cc -DVERSION=$VERSION linked.c -Llib -lversion '-Wl,-rpath,$ORIGIN/../lib' -o bin/model
    ln -sf bin/model link
"""
WRITE_SCRIPT = """
    printf '#!/bin/sh\\n[ -h "$0" ] && echo %s\\n' $VERSION > bin/model
    chmod +x bin/model
    ln -sf bin/model link
"""
WRITE_MODULE = """
    echo "print($VERSION)" > lib/version.py
    touch -d "200$VERSION-01-01" lib/version.py
"""
# The command that installs $VERSION, and the one that prints it.
MODELS = {
    "program": (BUILD_PROGRAM, "bin/model"),
    "link": (f"{BUILD_PROGRAM}$VERSION; ln -sf model$VERSION bin/model", "bin/model"),
    "library": (BUILD_WITH_LIBRARY, "./link"),
    "script": (WRITE_SCRIPT, "./link"),
    "copied_script": ('echo "echo $VERSION" > model.sh', "cp model.sh $1.sh; sh $1.sh; rm $1.sh"),
    "module": (WRITE_MODULE, "cd lib; env -u PYTHONDONTWRITEBYTECODE python3 -c 'import version'"),
}


def install_version(workspace, command, version):
    workspace.write_file("printer.c", PRINTER_SOURCE)
    workspace.write_file("linked.c", LINKED_SOURCE)
    workspace.run_command("sh", "-ec", f"mkdir -p bin lib; VERSION={version}; {command}")


def run_with_change(workspace, python, install_command, unit_command, expected_status=0):
    """Installs version 2 once a result of version 1 is saved. Returns the script's output."""
    install_version(workspace, install_command, 1)
    process = workspace.start_command(python, write_script(workspace, SCRIPT), unit_command)
    job = Job(workspace, workspace.directory / "output", process)
    job.wait_for_saved_count(1)
    install_version(workspace, install_command, 2)
    workspace.write_file("gate", "")
    job.wait_for_exit(expected_status)
    return job.read_output()


@pytest.mark.parametrize("kind", MODELS)
def test_rebuild_does_not_reach_a_running_job_and_refuses_its_resume(workspace, python, run_script, kind):
    install_command, unit_command = MODELS[kind]
    assert str([1] * 6) in run_with_change(workspace, python, install_command, unit_command)
    assert workspace.run_command("sh", "-ec", unit_command, "sh", "0").stdout.strip() == "2"
    assert "RefusedError" in run_script(SCRIPT, unit_command, expected_status=1).stderr


def test_removed_program_still_runs(workspace, python):
    install_command = f"{BUILD_PROGRAM}; [ $VERSION = 1 ] || rm bin/model"
    assert str([1] * 6) in run_with_change(workspace, python, install_command, "bin/model")


def test_change_of_data_is_refused(workspace, python):
    install_command = f"{BUILD_PROGRAM}; echo $VERSION > rain"
    assert "RefusedError" in run_with_change(workspace, python, install_command, "bin/model; cat rain", 1)


def test_unit_runs_its_own_build(workspace, python):
    unit_command = (
        'flock lock sh -ec "bin/model > /dev/null; cc -DVERSION=1$1 printer.c -o bin/model; bin/model"'
    )
    assert str([10, 11, 12, 13, 14, 15]) in run_with_change(workspace, python, BUILD_PROGRAM, unit_command)


def test_pool_runs_the_build_that_precedes_each_call(workspace, run_script):
    script = """
        import subprocess

        def simulate(x):
            return int(subprocess.check_output("./model"))

        with metacomm.Pool(output="output", workers=1) as pool:
            for version in (1, 2):
                subprocess.check_call(["cc", f"-DVERSION={version}", "printer.c", "-o", "model"])
                print(*pool.map(simulate, [version]))
    """
    workspace.write_file("printer.c", PRINTER_SOURCE)
    assert run_script(script).stdout == "1\n2\n"
