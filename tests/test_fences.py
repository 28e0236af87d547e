"""Two executions of one unit within a site (docs/internals/fences.md). The cuts are in tests/cases."""

import os
import signal
import sys
from pathlib import Path

import psutil
from harness import DEFAULT_TIMEOUT, wait_until
from resource_support import write_host_configuration, write_rows
from table_support import format_numbered_table, start_table

# The first execution keeps writing through its open descriptor. The observer ignores paths below /proc.
MEMBER = """
import os, sys, time
markers = "/proc/self/root" + sys.argv[1]
with open(sys.argv[1] + "/peak.txt", "w", buffering=1) as peak:
    if not os.path.exists(markers + "/first"):
        open(markers + "/first", "w").close()
        while True:
            peak.write("first\\n")
            time.sleep(0.01)
    peak.write("second\\n")
    time.sleep(0.5)
"""


def test_member_of_a_silent_worker_is_killed_before_its_successor_writes(workspace):
    configuration = workspace.write_configuration([{"name": "home", "workers": 2}], reissue_timeout="3s")
    command = [sys.executable, "-S", "-c", MEMBER, workspace.directory, "{x}"]
    job = start_table(workspace, format_numbered_table(1), *command, configuration=configuration)
    wait_until((workspace.directory / "first").exists)
    job.wait_for_status(lambda status: status["running_units"])
    wait_until(lambda: len(job.find_processes("worker")) == 2)
    for worker in job.find_processes("worker"):
        children = Path(f"/proc/{worker['pid']}/task/{worker['pid']}/children").read_text().split()
        if any(Path(f"/proc/{pid}/task/{pid}/children").read_text() for pid in children):
            os.kill(worker["pid"], signal.SIGSTOP)
            break
    job.wait_for_exit()
    assert (workspace.directory / "peak.txt").read_text() == "second\n"


def test_further_node_of_a_silent_member_is_killed_before_its_successor_writes(workspace):
    workspace.write_file("member.py", MEMBER)
    remote_command = f"{sys.executable} -S {workspace.directory}/member.py {workspace.directory}"
    command = ["sh", "-c", f'metacomm-rsh $(tail -n 1 "$METACOMM_HOST_FILE") {remote_command}']
    configuration = write_host_configuration(workspace, {"count": 4, "cores": 1}, reissue_timeout="6s")
    write_rows(workspace, [{"x": 0}])
    options = ["--table", "rows.csv", "--nodes", "2"]
    job = workspace.start_job(*command, configuration=configuration, options=options)
    wait_until((workspace.directory / "first").exists)
    job.wait_for_status(lambda status: status["running_units"])
    wait_until(lambda: len(job.find_processes("worker")) == 4)
    workers = [psutil.Process(worker["pid"]) for worker in job.find_processes("worker")]
    # The further node's server would end the member once the first node is silent. The search may take longer
    # than reissue_timeout, so it precedes the first signal.
    servers = [child for worker in workers for child in worker.children() if child.name() == "metacomm-nodes"]
    [first_worker] = [
        worker
        for worker in workers
        if any(process.name() == "metacomm-rsh" for process in worker.children(recursive=True))
    ]
    for process in [*servers, first_worker]:
        process.suspend()
    job.wait_for_exit(timeout=3 * DEFAULT_TIMEOUT)
    assert (workspace.directory / "peak.txt").read_text() == "second\n"


def test_member_on_two_nodes_of_a_site_that_is_cut_off_is_replaced(workspace):
    workspace.write_file("member.py", MEMBER)
    script = f"""#!/bin/sh
        echo $METACOMM_SITE > {workspace.directory}/site.txt
        metacomm-rsh $(tail -n 1 "$METACOMM_HOST_FILE") {sys.executable} -S {workspace.directory}/member.py $1
        """
    workspace.write_file("member.sh", script, 0o755)
    hosts = {"emulate_hosts": {"count": 2, "cores": 1}}
    sites = [{"name": "home", "workers": 0}, {"name": "east"} | hosts, {"name": "west"} | hosts]
    links = [{"sites": ["home", name], "emulate": {"delay": "1ms"}} for name in ("east", "west")]
    configuration = workspace.write_configuration(sites, links, reissue_timeout="6s")
    write_rows(workspace, [{"x": 0}])
    options = ["--table", "rows.csv", "--nodes", "2"]
    job = workspace.start_job(
        "./member.sh", workspace.directory, configuration=configuration, options=options
    )
    wait_until((workspace.directory / "first").exists)
    first_site = (workspace.directory / "site.txt").read_text().strip()
    fault = f'[[fault]]\nat = "0s"\naction = "cut"\nsite = "{first_site}"\nduration = "1h"\n'
    workspace.start_command(
        "metacomm", "testbed", "faults", "output", workspace.write_file("cut.toml", fault)
    )
    job.wait_for_exit(timeout=3 * DEFAULT_TIMEOUT)
    assert (workspace.directory / "site.txt").read_text().strip() != first_site
    assert (workspace.directory / "peak.txt").read_text() == "second\n"
