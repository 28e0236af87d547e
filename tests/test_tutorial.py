"""Runs the commands of docs/tutorial.md, with a real sshd and Slurm on the loopback interface."""

import csv
import re

import xarray
from cluster_services import SlurmCluster, SshServer
from harness import SOURCE_DIRECTORY, TEST_ID_VARIABLE, format_toml_value
from launcher_support import assign_ports

HOST_NAMES = ["lab1", "lab2", "lab3", "login.campus.example", "login.national.example"]


def start_clusters(workspace):
    """Returns an sshd whose sessions use a private Slurm."""
    SlurmCluster(workspace)
    variables = [f"{name}={workspace.environment[name]}" for name in (TEST_ID_VARIABLE, "SLURM_CONF")]
    return SshServer(workspace, f"SetEnv {' '.join(variables)} HOME={workspace.directory / 'ssh'}")


def adapt_sites(text, server):
    """Replaces the host names, and gives each site ports that no other test uses."""
    for name, address in zip(HOST_NAMES, server.HOSTS, strict=True):
        text = text.replace(f'"{name}"', f'"{address}"')
    names = re.findall(r'^name = "(\w+)"', text, re.MULTILINE)
    for site in assign_ports([{"name": name} for name in names]):
        settings = f"first_port = {site['first_port']}\nssh_command = {format_toml_value(server.command)}\n"
        text = text.replace(f'name = "{site["name"]}"\n', f'name = "{site["name"]}"\n{settings}')
    return text


def run_page(workspace, name):
    """Saves each block that follows "Save this as", and runs the others."""
    page = (SOURCE_DIRECTORY / "docs" / name).read_text()
    for introduction, block in re.findall(r"(.*?)```\w+\n(.*?)```\n", page, re.DOTALL):
        if not (file_name := re.search(r"Save this as `(.+?)`", introduction)):
            workspace.run_command("bash", "-e", "-o", "pipefail", "-c", block)
        elif file_name[1] == "clusters.toml":
            workspace.write_file(file_name[1], adapt_sites(block, start_clusters(workspace)))
        else:
            workspace.write_file(file_name[1], block)


def test_tutorial_commands_work_as_written(workspace):
    run_page(workspace, "tutorial.md")
    run_page(workspace, "testbed.md")  # It compares its own results with the tutorial's.
    workspace.run_metacomm("export", "flood", "--provenance", "--output", "flood.csv")

    def read_rows(name):
        return list(csv.DictReader((workspace.directory / name).open()))

    local_rows, cluster_rows = read_rows("local.csv"), read_rows("flood.csv")
    assert len(local_rows) == 200
    assert all(local.items() <= row.items() for local, row in zip(local_rows, cluster_rows, strict=True))
    assert {row["site"] for row in cluster_rows} == {"lab", "campus", "national"}
    with xarray.open_dataset(workspace.directory / "flood.nc") as dataset:
        assert dict(dataset["flow"].sizes) == {"realization": 200, "time": 10}
        assert xarray.load_dataset(workspace.directory / "summary.nc").time.equals(dataset.time)
