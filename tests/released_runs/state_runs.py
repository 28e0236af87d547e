"""Table runs with a stored checkpoint, with a revision from --recompute, and with ambiguous tables.

In tests/: python3 -m released_runs.state_runs VERSION PREFIX_OF_THE_RELEASE
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from checkpoint_support import wait_for_checkpoint, write_configuration
from harness import Job, Workspace

from released_runs import scenarios

CHECKPOINT_SCRIPT = """#!/bin/sh
[ ! -e state ] || exec cat state
printf continued > state
sleep 600
"""
REVISION_SCRIPT = """#!/bin/sh
while [ -e "$STORED_RUN_DIRECTORY/hold-$1" ]; do sleep 0.05; done
printf %s $(($1 * FACTOR))
"""
# Release 0.3.0 ignores the blank line, and takes the quoted cell for a comment.
AMBIGUOUS_TABLES = {"blank_line": "x\n1\n\n2\n", "comment": 'x,y\n"# 1",2\n"b",4\n"c",5\n'}


def get_archive_path(release):
    return Path(__file__).parent / release / "state.tar.xz"


def start_checkpointed_run(workspace):
    """A checkpoint is continued only with the same variables, so the run inherits none."""
    workspace.write_file("one.csv", "x\n1\n")
    workspace.write_file("checkpoint.sh", CHECKPOINT_SCRIPT, 0o755)
    write_configuration(workspace)
    command = [
        "env",
        "-i",
        "PATH=/usr/bin:/bin",
        workspace.prefix / "bin/metacomm",
        "run",
        "--output",
        "output",
    ]
    options = ["--config", "job.toml", "--table", "one.csv", "--checkpoint", "state"]
    process = workspace.start_command(*command, *options, "--", "./checkpoint.sh", "{x}")
    return Job(workspace, workspace.directory / "output", process)


def start_revised_run(workspace, name, factor, *options):
    workspace.environment["STORED_RUN_DIRECTORY"] = str(workspace.directory)
    workspace.write_file("three.csv", "x\n1\n2\n3\n")
    workspace.write_file("revision.sh", REVISION_SCRIPT.replace("FACTOR", str(factor)), 0o755)
    configuration = scenarios.write_local_configuration(workspace, live_variables=["STORED_RUN_DIRECTORY"])
    options = ["--config", configuration, "--table", "three.csv", *options]
    return workspace.start_job("./revision.sh", "{x}", output=name, options=options)


def run_ambiguous_table(workspace, name, *options, expected_status=0):
    workspace.write_file("ambiguous.txt", AMBIGUOUS_TABLES[name])
    options = ["--workers", "1", "--table", "ambiguous.txt", *options]
    return workspace.run_job("printf", "{x}", output=name, options=options, expected_status=expected_status)


def cancel_job(job):
    job.workspace.run_metacomm("cancel", job.output_directory)
    job.wait_for_exit(3)


def write_archive(workspace, release):
    job = start_checkpointed_run(workspace)
    wait_for_checkpoint(workspace, b"continued")
    cancel_job(job)
    for name in ("finished", "interrupted"):
        start_revised_run(workspace, name, 10).wait_for_exit()
    start_revised_run(workspace, "finished", 100, "--recompute").wait_for_exit()
    start_revised_run(workspace, "always_recomputed", 10, "--recompute").wait_for_exit()
    start_revised_run(workspace, "always_accepted", 10, "--accept-changes").wait_for_exit()
    workspace.write_file("hold-3", "")
    job = start_revised_run(workspace, "interrupted", 100, "--recompute")
    job.wait_for_status(lambda status: status["state"] == "running" and status["saved_count"] == 2)
    cancel_job(job)
    ambiguous_names = AMBIGUOUS_TABLES if release == "0.3.0" else []
    for name in ambiguous_names:
        run_ambiguous_table(workspace, name)
    with tarfile.open(get_archive_path(release), "w:xz") as archive:
        for name in (
            "output",
            "finished",
            "interrupted",
            "always_recomputed",
            "always_accepted",
            *ambiguous_names,
        ):
            archive.add(workspace.directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        write_archive(Workspace(Path(sys.argv[2]), Path(directory)), sys.argv[1])
