"""Runs the commands of docs/tutorial.md, with a real sshd and Slurm on the loopback interface."""

import csv
import re

import numpy
import xarray
from cluster_services import SlurmCluster, SshServer
from harness import SOURCE_DIRECTORY, TEST_ID_VARIABLE, format_toml_value
from launcher_support import assign_ports

HOST_NAMES = ["lab1", "lab2", "lab3", "login.campus.example", "login.national.example"]
BLOCK_TIMEOUT = 900
# Replaces `sleep` at the sites, so that the first one cannot finish the job before the others have workers.
GATED_SLEEP = """#!/bin/sh -e
if test -e {directory}/is_enabled && ! test -e {directory}/is_open; then
  touch {directory}/"$METACOMM_SITE"
  until test -e {directory}/lab -a -e {directory}/campus -a -e {directory}/national; do /bin/sleep 0.2; done
  touch {directory}/is_open
fi
exec /bin/sleep "$@"
"""


def start_clusters(workspace):
    """Returns an sshd whose sessions use a private Slurm."""
    SlurmCluster(workspace)
    variables = [f"{name}={workspace.environment[name]}" for name in (TEST_ID_VARIABLE, "SLURM_CONF")]
    return SshServer(workspace, f"SetEnv {' '.join(variables)} HOME={workspace.directory / 'ssh'}")


def adapt_sites(workspace, text, server):
    """Replaces the host names, and gives each site GATED_SLEEP, and ports that no other test uses."""
    gate_directory, program_directory = workspace.directory / "gate", workspace.directory / "bin"
    gate_directory.mkdir()
    program_directory.mkdir()
    workspace.write_file("bin/sleep", GATED_SLEEP.format(directory=gate_directory)).chmod(0o755)
    prefix = ["env", f"PATH={program_directory}:{workspace.environment['PATH']}"]
    text = f"ignored_paths = {format_toml_value([gate_directory])}\n{text}"
    for name, address in zip(HOST_NAMES, server.HOSTS, strict=True):
        text = text.replace(f'"{name}"', f'"{address}"')
    names = re.findall(r'^name = "(\w+)"', text, re.MULTILINE)
    for site in assign_ports([{"name": name} for name in names]):
        settings = f"first_port = {site['first_port']}\nssh_command = {format_toml_value(server.command)}\n"
        settings += f"command_prefix = {format_toml_value(prefix)}\n"
        text = text.replace(f'name = "{site["name"]}"\n', f'name = "{site["name"]}"\n{settings}')
    return text


def run_page(workspace, name):
    """Saves each block that follows "Save this as", and runs the others."""
    page = (SOURCE_DIRECTORY / "docs" / name).read_text()
    for introduction, block in re.findall(r"(.*?)```\w+\n(.*?)```\n", page, re.DOTALL):
        if not (file_name := re.search(r"Save this as `(.+?)`", introduction)):
            if block.startswith("metacomm run --config clusters.toml"):
                workspace.write_file("gate/is_enabled", "")
            workspace.run_command("bash", "-e", "-o", "pipefail", "-c", block, timeout=BLOCK_TIMEOUT)
        elif file_name[1] == "clusters.toml":
            workspace.write_file(file_name[1], adapt_sites(workspace, block, start_clusters(workspace)))
        else:
            workspace.write_file(file_name[1], block)


def check_return_period_map(path, peaks):
    """With a rate of 0.01 for each storm, the level of T years is that of the storm with rank 100 / T + 1."""
    levels = xarray.load_dataset(path)["depth_return_level"]
    rows, columns = numpy.indices((30, 60))
    bed = (rows - 15 - 4 * numpy.sin(columns / 6)) ** 2 / 40
    for period in (10, 50):
        peak = sorted((peak if peak > 8 else 0 for peak in peaks), reverse=True)[100 // period]
        assert peak > 0
        actual = levels.sel(return_period=period).sortby("y", ascending=False)
        # The summary's resolution is 0.01, and the model prints three decimals.
        numpy.testing.assert_allclose(actual, numpy.maximum(peak / 4 - bed, 0), rtol=0, atol=0.0106)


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
    with xarray.open_dataset(workspace.directory / "local.nc") as dataset:
        assert dict(dataset["flow"].sizes) == {"realization": 200, "time": 10}
        assert xarray.load_dataset(workspace.directory / "summary.nc").time.equals(dataset.time)
        peaks = dataset["flow"].max("time").values
    check_return_period_map(workspace.directory / "basin/summaries/hazard.nc", peaks)
