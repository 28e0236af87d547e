"""The commands of the stored runs, shared by their generator and by test_released_runs.py."""

from pathlib import Path

from launcher_support import assign_ports

UNIT_COUNT = 12
SAVED_COUNT = 6  # Of an interrupted run. Its other results are in the spools of the site "away".

# A unit waits while hold-UNIT exists, and appends its id to `starts`, as in programs/scheduling_probe.c.
MEMBER_SCRIPT = """#!/bin/sh
echo "$1" >> "$STORED_RUN_DIRECTORY/starts"
while [ -e "$STORED_RUN_DIRECTORY/hold-$1" ]; do sleep 0.05; done
cat shared.txt case.txt > report.txt
printf '%s\\n%s\\n' "$2" "$1" > levels.txt
printf abcdefgh > words.bin
echo "member $1"
"""
TABLE_OPTIONS = [
    *("--table", "members.csv", "--template", "case.tpl:case.txt", "--shared-input", "shared.txt"),
    *("--output-file", "report=report.txt", "--output-column", "levels=levels.txt,shape=2"),
    *("--output-array", "words=words.bin,type=int32,shape=2"),
]


def get_archive_path(release, interface, launcher, state):
    return Path(__file__).parent / release / f"{interface}_{launcher}_{state}.tar.xz"


def write_inputs(workspace):
    workspace.environment["STORED_RUN_DIRECTORY"] = str(workspace.directory)
    rows = "".join(f"{unit_id},{unit_id}.25,basin {unit_id}\n" for unit_id in range(UNIT_COUNT))
    workspace.write_file("members.csv", "number,roughness,label\n" + rows)
    workspace.write_file("case.tpl", "label = {label}\n")
    workspace.write_file("shared.txt", "shared\n")
    workspace.write_file("member.sh", MEMBER_SCRIPT, 0o755)
    workspace.write_file("mock_ssh", '#!/bin/sh\nfor command; do :; done\nexec sh -c "$command"\n', 0o755)


def get_variable_settings(release, interface):
    """A table's script names STORED_RUN_DIRECTORY, which differs in each test.

    A resume refuses such a change if the run has the digests of its variables, as it does since 0.3.0.
    """
    return {"live_variables": ["STORED_RUN_DIRECTORY"]} if interface == "table" and release >= "0.3.0" else {}


def write_configuration(workspace, launcher, worker_count=2, **job_settings):
    """The master's site has two replicas and no workers. With "ssh", its hosts keep their data in remote/."""
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": worker_count}]
    if launcher == "ssh":
        settings = {"launcher": "ssh", "ssh_command": ["./mock_ssh"], "address": "127.0.0.1"}
        settings |= {"hosts": ["n1", "n2"], "directory": "remote"}
        sites = assign_ports([sites[0] | settings, sites[1]])
    links = [{"sites": ["home", "away"], "emulate": {"delay": "1ms"}}]
    return workspace.write_configuration(sites, links, log_replicas=2, **job_settings)


def write_local_configuration(workspace, **job_settings):
    """The site of `--workers 1`."""
    return workspace.write_configuration([{"name": "local", "workers": 1}], name="local.toml", **job_settings)


def start_run(workspace, interface, launcher, options=(), output="output"):
    """`interface` is "api", which needs ./scheduling_probe, or "table". An ssh run uses the job directory."""
    program = ["./scheduling_probe", UNIT_COUNT, 0, 3]
    if interface == "table":
        program, options = ["./member.sh", "{number}", "{roughness}"], [*options, *TABLE_OPTIONS]
    if launcher == "ssh":
        options = [*options, "--job", "job"]
    return workspace.start_job(*program, configuration="job.toml", options=options, output=output)
