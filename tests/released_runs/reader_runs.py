"""Runs whose outputs a release has read in another way than the current readers do.

In tests/: python3 -m released_runs.reader_runs VERSION PREFIX_OF_THE_RELEASE
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Job, Workspace

GRID = "ncols 2\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 10\n1 2\n3 4\n"
FILES = {
    "station.txt": "10+50.25 3.5\n11+00.00 4.5\n",
    "marker.txt": "1.5\n-99\n",
    "plain.asc": GRID,
    "scaled.asc": GRID,
    "scaled.asc.aux.xml": "<PAMDataset><PAMRasterBand><Scale>0.5</Scale></PAMRasterBand></PAMDataset>\n",
}
COMMAND = ["sh", "-c", "cp files/* . # {x}"]
STUDY = """\
table = "rows.csv"
[[stage]]
name = "flood"
command = ["sh", "-c", "cp files/* . # {{x}}"]
shared_input = ["files"]
output_array = ["v={}"]
[[summary]]
name = "hazard"
field = "flood.v"
"""
# By output directory: the option of a table run, or the output of a study.
OUTPUTS = {
    "station": "--output-column=v=station.txt,column=2",
    "marker": "--output-column=v=marker.txt,missing=nan,missing_text=-99",
    "scale": "--output-array=v=scaled.asc",
    "scale_study": "scaled.asc",
    "shape_study": "plain.asc,shape=1x2x2",
}


def get_archive_path(release: str) -> Path:
    return Path(__file__).parent / release / "readers_finished.tar.xz"


def run_members(workspace: Workspace, name: str, *options: str, expected_status: int = 0) -> Job:
    """With other environment variables, a resume would be checked, so the run inherits none."""
    workspace.write_file("rows.csv", "x\n1\n2\n")
    for file_name, contents in FILES.items():
        workspace.write_file(f"files/{file_name}", contents)
    arguments = ["--table", "rows.csv", "--shared-input", "files", OUTPUTS[name], "--", *COMMAND]
    if name.endswith("_study"):
        workspace.write_file("study.toml", STUDY.format(OUTPUTS[name]))
        arguments = ["--study", "study.toml"]
    command = ["env", "-i", "PATH=/usr/bin:/bin", workspace.prefix / "bin/metacomm", "run", "--workers", "1"]
    process = workspace.start_command(*command, "--output", name, *options, *arguments)
    job = Job(workspace, workspace.directory / name, process)
    job.wait_for_exit(expected_status)
    return job


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        tarfile.open(get_archive_path(sys.argv[1]), "w:xz") as archive,
    ):
        for output_name in OUTPUTS:
            run = run_members(Workspace(Path(sys.argv[2]), Path(directory)), output_name)
            archive.add(run.output_directory, output_name)
