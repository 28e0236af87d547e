"""A Pool that release 0.3.0 has begun. Release 0.4.0 adds calls with that release's digests and pickles.

In tests/: python3 -m released_runs.converted_runs PREFIX_OF_RELEASE_0_4_0
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Workspace

from released_runs import python_runs

ARCHIVE_PATH = Path(__file__).parent / "0.4.0/python_converted.tar.xz"
# The earlier rules took the parameter `rain` for the module's variable.
MODULE = """
import time

rain, SCALE = 1, 2

def scale_rain(rain):
    return SCALE * rain, time.time()

def count_cells(cells):
    return len(cells), time.time()
"""
SCRIPT = """
import os, metacomm, numpy, basin, model

exec(os.environ.get("STATEMENT", ""))
with metacomm.Pool(output="pool", workers=1, accept_changes="ACCEPT" in os.environ) as pool:
    for function, begin in [(model.double, 0), (model.negate, 10), (model.double, 20)]:
        pool.map(function, numpy.arange(begin, begin + 4))
    print(pool.map(basin.scale_rain, [1, 2]))
    print(pool.map(basin.count_cells, [{(0, 1), (2, 3)}, set()]))
"""


def write_sources(workspace):
    python_runs.write_sources(workspace)
    workspace.write_file("basin.py", MODULE)
    workspace.write_file("script.py", SCRIPT)


def write_archive(workspace):
    with tarfile.open(python_runs.get_archive_path("0.3.0")) as archive:
        archive.extractall(workspace.directory)
    write_sources(workspace)
    environment = {"ACCEPT": "1"} | python_runs.extract_wheel(workspace)
    completed = workspace.run_command(sys.executable, "script.py", "pool", environment=environment)
    with tarfile.open(ARCHIVE_PATH, "w:xz") as archive:
        archive.add(workspace.directory / "pool", "pool")
        archive.add(workspace.write_file("expected_output", completed.stdout), "expected_output")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        write_archive(Workspace(Path(sys.argv[1]), Path(directory)))
