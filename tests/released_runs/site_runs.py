"""Runs at several sites: a study with summaries, a table with store=site, and a table with replica_sites.

In tests/: python3 -m released_runs.site_runs VERSION PREFIX_OF_THE_RELEASE [SCENARIO...]
"""

import itertools
import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Job, Workspace, wait_until
from launcher_support import assign_ports

SCENARIOS = ("study", "stores", "replicas")
ROW_COUNT = 8
FIRST_HELD_ROW = 6  # The members of the later rows are running when a run is interrupted.

# Arguments: the stage, the row, and the files to copy. No two executions have the same `token.txt`, so that a
# replaced result shows. A member waits until both sites have started one, so that each has stored fields.
MEMBER_SCRIPT = """#!/bin/sh
stage=$1 row=$2
shift 2
control_directory=$STORED_RUN_DIRECTORY/control
echo "$stage $row" >> "$control_directory/starts"
: > "$control_directory/started-$METACOMM_SITE"
until [ -e "$control_directory/started-home" ] && [ -e "$control_directory/started-away" ]; \
do sleep 0.05; done
while [ -e "$control_directory/hold-$stage-$row" ]; do sleep 0.05; done
{ cat /dev/null "$@"; od -An -N8 -tx8 /dev/urandom; } > token.tmp
mv token.tmp token.txt
echo "$row" > peak.txt
printf '%s\\n' "$row" "$((2 * row))" 0.5 > depth.txt
"""
STUDY = """table = "rows.csv"

[[stage]]
name = "runoff"
command = ["./member.sh", "runoff", "{row}"]
shared_input = ["member.sh"]
output_column = ["peak=peak.txt,shape=scalar"]
output_file = ["flow=token.txt,store=temporary"]

[[stage]]
name = "flood"
where = ["runoff.peak>0"]
command = ["./member.sh", "flood", "{row}", "{runoff.flow}"]
shared_input = ["member.sh"]
output_column = ["depth=depth.txt,shape=3,store=temporary"]
output_file = ["token=token.txt,store=site"]

[[stage]]
name = "annual"
group_by = "year"
command = ["./member.sh", "annual", "{year}", "{flood.token}"]
shared_input = ["member.sh"]
output_file = ["token=token.txt"]

[[summary]]
name = "hazard"
field = "flood.depth"
maximum_by = "year"
missing_as = 0
exceedance = [4]
largest = [2]

[[summary]]
name = "peaks"
field = "runoff.peak"
quantiles = [50]
"""
TABLE_OPTIONS = [
    *("--table", "rows.csv", "--shared-input", "member.sh", "--output-column", "peak=peak.txt,shape=scalar"),
    *("--output-column", "depth=depth.txt,shape=3,store=site", "--output-file", "token=token.txt,store=site"),
    *("--", "./member.sh", "flood", "{row}"),
]
# The fields that a run keeps, by stage. A table run has no stage.
FIELDS = {"": "peak,depth,token", "runoff": "peak", "flood": "token", "annual": "token"}


def get_archive_path(release, scenario, state):
    return Path(__file__).parent / release / f"{scenario}_{state}.tar.xz"


def write_inputs(workspace, scenario):
    """The site "away" keeps its files in remote/. So does "third", a voter without workers."""
    workspace.environment["STORED_RUN_DIRECTORY"] = str(workspace.directory)
    workspace.write_file("control/starts", "")
    workspace.write_file("rows.csv", "row,year\n" + "".join(f"{n},{n // 2}\n" for n in range(ROW_COUNT)))
    workspace.write_file("member.sh", MEMBER_SCRIPT, 0o755)
    workspace.write_file("study.toml", STUDY)
    workspace.write_file("mock_ssh", '#!/bin/sh\nfor command; do :; done\nexec sh -c "$command"\n', 0o755)
    ssh = {"launcher": "ssh", "ssh_command": ["./mock_ssh"], "address": "127.0.0.1", "directory": "remote"}
    sites = [{"name": "home", "workers": 2}, {"name": "away", "workers": 2, "hosts": ["a1"]} | ssh]
    settings = {"order": "id", "live_variables": ["STORED_RUN_DIRECTORY"], "ignored_paths": ["control/*"]}
    settings["result_tolerance"] = float("inf")  # The members are stochastic.
    if scenario == "replicas":
        sites[0] |= ssh | {"hosts": ["h1"]}
        sites.append({"name": "third", "workers": 0, "hosts": ["t1"]} | ssh)
        settings["replica_sites"] = ["away", "third"]
    links = [{"sites": pair} for pair in itertools.combinations([site["name"] for site in sites], 2)]
    workspace.write_configuration(assign_ports(sites), links, **settings)


def start_run(workspace, scenario, *options):
    arguments = ["--study", "study.toml"] if scenario == "study" else TABLE_OPTIONS
    command = ["metacomm", "run", "--config", "job.toml", "--output", "output", *options, *arguments]
    return Job(workspace, workspace.directory / "output", workspace.start_command(*command))


def export_saved_rows(job, scenario):
    """Returns the saved and provisional rows by "STAGE ROW", as in control/starts, with stored fields."""
    saved_rows = {}
    for stage in ("runoff", "flood", "annual") if scenario == "study" else ("",):
        for row in job.export_rows("--fields", FIELDS[stage], *(["--stage", stage] if stage else [])):
            if row.pop("status") in ("saved", "provisional"):
                saved_rows[f"{stage or 'flood'} {row['unit_id']}"] = row
    return saved_rows


def write_archive(workspace, release, scenario, state):
    """Beside the job's directories, the archive has the release's export_saved_rows, saved_rows.json."""
    write_inputs(workspace, scenario)
    held_rows = range(FIRST_HELD_ROW, ROW_COUNT) if state == "interrupted" else ()
    for row in held_rows:
        workspace.write_file(f"control/hold-flood-{row}", "")
    job = start_run(workspace, scenario)
    if held_rows:
        job.wait_for_saved_count(FIRST_HELD_ROW)
        wait_until(lambda: f"flood {FIRST_HELD_ROW - 1}" in export_saved_rows(job, scenario))
        if scenario == "study":
            wait_until(lambda: {"annual 0", "annual 1", "annual 2"} <= set(export_saved_rows(job, scenario)))
        workspace.run_metacomm("cancel", "output")
    job.wait_for_exit(3 if held_rows else 0)
    wait_until(lambda: not workspace.find_live_processes(), description="the exit of all processes")
    workspace.write_file("saved_rows.json", json.dumps(export_saved_rows(job, scenario)))
    # Without the copies that the exports have fetched, a test has to read the store of the site.
    # run/code has the launch's copies of programs, which no later launch uses.
    for directory in [
        *job.output_directory.glob("stores/fetched-*"),
        *workspace.directory.glob("**/run/code/*"),
    ]:
        shutil.rmtree(directory, ignore_errors=True)
    with tarfile.open(get_archive_path(release, scenario, state), "w:xz") as archive:
        for name in ("output", "remote", "saved_rows.json"):
            archive.add(workspace.directory / name, name)


if __name__ == "__main__":
    for scenario, state in itertools.product(sys.argv[3:] or SCENARIOS, ("finished", "interrupted")):
        with tempfile.TemporaryDirectory() as directory:
            write_archive(Workspace(Path(sys.argv[2]), Path(directory)), sys.argv[1], scenario, state)
