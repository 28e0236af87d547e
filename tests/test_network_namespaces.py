"""Sites in network namespaces of their own, entered with command_prefix."""

import os
import uuid

import pytest
from launcher_support import finish_job, hold_unit, wait_for_workers

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


@pytest.fixture
def namespaces(workspace):
    """Two namespaces, at 192.0.2.1 and 192.0.2.2 on one veth pair."""
    names = [f"metacomm-test-{uuid.uuid4().hex[:12]}" for _ in range(2)]
    try:
        for name in names:
            workspace.run_command("ip", "netns", "add", name)
        peer = ["peer", "name", "veth0", "netns", names[1]]
        workspace.run_command("ip", "-n", names[0], "link", "add", "veth0", "type", "veth", *peer)
        for number, name in enumerate(names, 1):
            workspace.run_command("ip", "-n", name, "address", "add", f"192.0.2.{number}/24", "dev", "veth0")
            for device in ("lo", "veth0"):
                workspace.run_command("ip", "-n", name, "link", "set", device, "up")
        yield names
    finally:
        for name in names:
            workspace.run_command("ip", "netns", "delete", name, expected_status=None)


def test_site_that_cannot_be_dialled_takes_part(workspace, namespaces, compile_program):
    home, hidden = ({"workers": 2, "command_prefix": ["ip", "netns", "exec", name]} for name in namespaces)
    # The hidden site listens on its own loopback interface only, like a site behind NAT.
    sites = [home | {"name": "home", "address": "192.0.2.1"}, hidden | {"name": "hidden", "dial_only": True}]
    hold_path = hold_unit(workspace)
    program = compile_program("programs/scheduling_probe.c")
    job = workspace.start_job(program, 50, 1, 4, configuration=workspace.write_configuration(sites))
    wait_for_workers(job, 4)
    for entry in job.get_status()["processes"]:
        namespace = workspace.run_command("ip", "netns", "identify", entry["pid"]).stdout.strip()
        assert namespace == namespaces[entry["site"] == "hidden"]
    job.kill_process("worker", site="hidden")
    job.wait_for_status(lambda status: status["worker_death_count"] == 1)
    finish_job(job, hold_path)
