"""Interrupted runs whose commands name model/data.txt, and the file `starts`, which their units write.

In tests/: python3 -m released_runs.data_runs VERSION PREFIX_OF_THE_RELEASE
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Job, Workspace

from released_runs import python_runs, scenarios

# The path of installed.sh is absolute, and valid in any working directory of `metacomm run`.
MEMBER_SCRIPT = """#!/bin/sh
while [ -e "$STORED_RUN_DIRECTORY/hold-$1" ]; do sleep 0.05; done
cat model/data.txt
[ "$1" != never ] || /proc/self/cwd/installed.sh
"""
MODULE = """
import os, time

def read_data(x):
    with open("starts", "a") as file:
        print(x, file=file)
    while os.path.exists(f"hold-{x}"):
        time.sleep(0.05)
    with open("model/data.txt") as file:
        return file.read()
"""
SCRIPT = """
import os, metacomm, reader

options = dict(output="map", workers=1, accept_changes="ACCEPT" in os.environ)
metacomm.map(reader.read_data, {"x": [0, 1, 2]}, **options)
"""
COMMANDS = {
    # The program ignores the text after a number.
    "api": ["--", "./scheduling_probe", "3", "0", "1,model/data.txt,starts"],
    "table": ["--table", "members.csv", "--", "model/member.sh", "{number}"],
}


def get_archive_path(release):
    return Path(__file__).parent / release / "data_interrupted.tar.xz"


def write_inputs(workspace, release):
    workspace.environment["STORED_RUN_DIRECTORY"] = str(workspace.directory)
    scenarios.write_local_configuration(workspace, **scenarios.get_variable_settings(release, "table"))
    (workspace.directory / "model").mkdir()
    workspace.write_file("model/data.txt", "3\n")
    workspace.write_file("model/member.sh", MEMBER_SCRIPT, 0o755)
    workspace.write_file("installed.sh", "#!/bin/sh\n", 0o755)
    workspace.write_file("members.csv", "number\n0\n1\n2\n")
    workspace.write_file("reader.py", MODULE)
    workspace.write_file("script.py", SCRIPT)
    workspace.write_file("starts", f"{workspace.directory}\n")  # Differs from the stored digest.


def make_run_arguments(interface, *options):
    return ["run", "--config", "local.toml", "--output", interface, *options, *COMMANDS[interface]]


def write_archive(workspace, release):
    write_inputs(workspace, release)
    workspace.write_file("hold-2", "")
    environment = python_runs.extract_wheel(workspace)
    commands = {name: ["metacomm", *make_run_arguments(name)] for name in COMMANDS}
    with tarfile.open(get_archive_path(release), "w:xz") as archive:
        archive.add(workspace.compile_program("programs/scheduling_probe.c"), "scheduling_probe")
        for name, command in (commands | {"map": [sys.executable, "script.py"]}).items():
            process = workspace.start_command(*command, environment=environment)
            Job(workspace, workspace.directory / name, process).wait_for_saved_count(2)
            workspace.run_metacomm("cancel", name)
            process.wait()
            archive.add(workspace.directory / name, name)


def extract_archive(workspace, release):
    with tarfile.open(get_archive_path(release)) as archive:
        archive.extractall(workspace.directory)
    workspace.environment["LD_LIBRARY_PATH"] = str(workspace.prefix / "lib")
    write_inputs(workspace, release)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        write_archive(Workspace(Path(sys.argv[2]), Path(directory)), sys.argv[1])
