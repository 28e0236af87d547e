"""Writes and runs the small studies of the tests of study files, stages and their readers."""

import textwrap

from harness import DEFAULT_TIMEOUT, Job


def write_study(workspace, text, table="x\n1\n2\n3\n", directory="."):
    workspace.write_file(f"{directory}/rows.csv", table)
    return workspace.write_file(f"{directory}/study.toml", textwrap.dedent(text).lstrip("\n"))


def start_study(workspace, *options, study="study.toml", configuration=None):
    sites = ["--config", configuration] if configuration else ["--workers", 2]
    process = workspace.start_command(
        "metacomm", "run", "--study", study, "--output", "output", *sites, *options
    )
    return Job(workspace, workspace.directory / "output", process)


def run_study(workspace, *options, expected_status=0, **arguments):
    job = start_study(workspace, *options, **arguments)
    job.wait_for_exit(expected_status, 3 * DEFAULT_TIMEOUT)
    return job


def list_cells(job, stage, column, *options):
    return [row[column] for row in job.export_rows("--stage", stage, *options)]


# Row 2 of `a` fails while BROKEN is set, and row 0 of `b` is skipped. Both stages have a field of one name.
FAILING_STUDY = """
    table = "rows.csv"
    [[stage]]
    name = "a"
    command = ["sh", "-c", 'test {x} != "$(cat $BROKEN)" && echo {x} | tee log.txt']
    output_column = ["y=-,shape=scalar,units=m"]
    output_file = ["log=log.txt,store=site"]
    [[stage]]
    name = "b"
    where = ["a.y>1"]
    command = ["sh", "-c", "echo {a.y}0; cp {a.log} log.txt"]
    output_column = ["y=-,shape=scalar,type=int32"]
    output_file = ["log=log.txt"]
    """


def prepare_failing_study(workspace):
    write_study(workspace, FAILING_STUDY, "x\n1\n2\n3\n4\n")
    workspace.environment["BROKEN"] = str(workspace.write_file("broken", "3"))
    return workspace.write_configuration([{"name": "here", "workers": 2}], ignored_paths=["broken"])
