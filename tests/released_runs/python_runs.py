"""A Pool and a metacomm.map, interrupted and, in finished/, complete.

In tests/: python3 -m released_runs.python_runs VERSION PREFIX_OF_THE_RELEASE
"""

import shutil
import signal
import sys
import tarfile
import tempfile
import zipfile
from pathlib import Path

from harness import Job, Workspace

# Functions of a module are identified by their source, which is the same in every version of Python.
MODULE = """
import os, time

def double(x):
    with open("executions", "a") as file:
        print(x, file=file)
    while x == 13 and "HOLD" in os.environ:
        time.sleep(0.05)
    return 2 * x

def negate(x):
    return -double(x)
"""
SCRIPT = """
import os, sys, metacomm, numpy, model

options = dict(output=sys.argv[1], workers=1, accept_changes="ACCEPT" in os.environ)
if sys.argv[1] == "table":
    print(metacomm.map(model.double, {"x": numpy.arange(10, 14)}, **options)["value"][:].tolist())
else:
    with metacomm.Pool(**options) as pool:
        for function, begin in [(model.double, 0), (model.negate, 10), (model.double, 20)]:
            print([int(value) for value in pool.map(function, numpy.arange(begin, begin + 4))])
"""
SAVED_COUNTS = {"table": 3, "pool": 7}


def get_archive_path(release):
    return Path(__file__).parent / release / "python_interrupted.tar.xz"


def write_sources(workspace):
    workspace.write_file("model.py", MODULE)
    workspace.write_file("script.py", SCRIPT)


def extract_wheel(workspace):
    """Returns the environment variables that select it."""
    with zipfile.ZipFile(next(workspace.prefix.glob("share/metacomm/python/*.whl"))) as wheel:
        wheel.extractall(workspace.directory / "site-packages")
    next(workspace.directory.glob("site-packages/**/bin/metacomm")).chmod(0o755)
    return {"PYTHONPATH": str(workspace.directory / "site-packages")}


def write_archive(workspace, release):
    write_sources(workspace)
    environment = {"HOLD": ""} | extract_wheel(workspace)
    with tarfile.open(get_archive_path(release), "w:xz") as archive:
        for name, saved_count in SAVED_COUNTS.items():
            process = workspace.start_command(sys.executable, "script.py", name, environment=environment)
            Job(workspace, workspace.directory / name, process).wait_for_saved_count(saved_count)
            process.send_signal(signal.SIGINT)
            process.wait()
            archive.add(workspace.directory / name, name)
            # Since 0.5.0, a resume would restore HOLD from these files.
            shutil.rmtree(workspace.directory / name / "workers/environments", ignore_errors=True)
            resume_environment = {"ACCEPT": "1"} | extract_wheel(workspace)
            workspace.run_command(sys.executable, "script.py", name, environment=resume_environment)
            archive.add(workspace.directory / name, f"finished/{name}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        write_archive(Workspace(Path(sys.argv[2]), Path(directory)), sys.argv[1])
