"""Times the start of many ssh hosts behind one login node, with two sshd processes on this machine.

Usage: measure_ssh_start.py PREFIX [HOST_COUNT]

The login node has sshd's default limits. It prints the seconds until every host's worker is connected.
"""

import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))

from cluster_services import SshServer, write_jump_configuration
from harness import Workspace
from launcher_support import assign_ports, hold_unit, wait_for_workers


def measure_start(workspace: Workspace, host_count: int) -> None:
    login = SshServer(workspace, "LogLevel VERBOSE", name="login")
    nodes = SshServer(workspace, f"MaxStartups {host_count}")  # It stands in for one sshd per host.
    command = ["ssh", "-F", write_jump_configuration(workspace, login, nodes, "ProxyJump login")]
    site = nodes.describe_site("away", hosts=[f"n[1-{host_count}]"], ssh_command=command, address="127.0.0.1")
    configuration = workspace.write_configuration(assign_ports([site]))
    program = workspace.compile_program("programs/scheduling_probe.c")
    hold_unit(workspace)
    start_time = time.monotonic()
    job = workspace.start_job(program, 1, 1, 1, configuration=configuration)
    wait_for_workers(job, host_count)
    seconds = time.monotonic() - start_time
    print(f"{seconds:.1f} s, {login.count_log_lines('Connection from')} connections to the login node")
    workspace.run_metacomm("cancel", "output")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        workspace = Workspace(Path(sys.argv[1]).resolve(), Path(directory))
        try:
            measure_start(workspace, int(sys.argv[2]) if len(sys.argv) > 2 else 300)
        finally:
            workspace.kill_live_processes()
