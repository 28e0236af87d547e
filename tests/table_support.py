"""Helpers for the tests of table runs."""

import contextlib

import psutil


def start_table(workspace, table, *command, options=(), **settings):
    workspace.write_file("members.csv", table)
    worker_options = [] if "configuration" in settings else ["--workers", 2]
    return workspace.start_job(
        *command, options=["--table", "members.csv", *worker_options, *options], **settings
    )


def run_table(workspace, table, *command, expected_status=0, **settings):
    job = start_table(workspace, table, *command, **settings)
    job.wait_for_exit(expected_status)
    return job


def list_column(job, name, *options):
    return [row[name] for row in job.export_rows(*options)]


def format_numbered_table(row_count):
    return "x\n" + "".join(f"{index}\n" for index in range(row_count))


def find_processes(workspace, name):
    processes = []
    for process in workspace.find_live_processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.name() == name:
                processes.append(process)
    return processes


def run_copies(workspace, paths, *options, expected_status=0):
    """Runs one member for each of `paths`, which copies that file to `result`."""
    workspace.write_file("members.csv", "source\n" + "".join(f"{path}\n" for path in paths))
    return workspace.run_job(
        "cp",
        "{source}",
        "result",
        options=["--table", "members.csv", "--workers", 2, *options],
        expected_status=expected_status,
    )
