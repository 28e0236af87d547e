"""Runs the commands of docs/tutorial.md, with a real sshd on the loopback interface as its clusters."""

import csv
import re

from cluster_services import SshServer
from harness import SOURCE_DIRECTORY, format_toml_value
from launcher_support import assign_ports

HOST_NAMES = ["home1", "home2", "home3", "legacy1", "arm1"]


def adapt_sites(text, server):
    """Replaces the host names, and gives each site ports that no other test uses."""
    for name, address in zip(HOST_NAMES, server.HOSTS, strict=True):
        text = text.replace(f'"{name}"', f'"{address}"')
    names = re.findall(r'^name = "(\w+)"', text, re.MULTILINE)
    for site in assign_ports([{"name": name} for name in names]):
        settings = f"first_port = {site['first_port']}\nssh_command = {format_toml_value(server.command)}\n"
        text = text.replace(f'name = "{site["name"]}"\n', f'name = "{site["name"]}"\n{settings}')
    return text


def test_tutorial_commands_work_as_written(workspace):
    tutorial = (SOURCE_DIRECTORY / "docs/tutorial.md").read_text()
    for introduction, block in re.findall(r"(.*?)```\w+\n(.*?)```\n", tutorial, re.DOTALL):
        if not (file_name := re.search(r"Save this as `(.+?)`", introduction)):
            workspace.run_command("bash", "-e", "-o", "pipefail", "-c", block)
        elif file_name[1] == "clusters.toml":
            workspace.write_file(file_name[1], adapt_sites(block, SshServer(workspace)))
        else:
            workspace.write_file(file_name[1], block)

    def read_rows(name):
        return list(csv.DictReader((workspace.directory / name).open()))

    local_rows, cluster_rows = read_rows("local.csv"), read_rows("clusters.csv")
    assert len(local_rows) == 200
    assert all(local.items() <= row.items() for local, row in zip(local_rows, cluster_rows, strict=True))
    assert {row["site"] for row in cluster_rows} == {"home", "legacy", "arm"}
