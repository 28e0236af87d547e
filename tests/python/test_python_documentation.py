"""Runs the Python examples of the documentation, with stand-ins for the user's model."""

import re
import textwrap

import pytest
from harness import SOURCE_DIRECTORY

DEFINITIONS = """
import subprocess, tempfile, types
from pathlib import Path
from scipy.optimize import differential_evolution

MODEL, bounds, misfits = os.path.abspath("copy.sh"), [(-1, 1)], []
optimizer = types.SimpleNamespace(ask=lambda: [2.5], tell=lambda x, value: misfits.append(value))

def run_model(roughness, rain_scale):
    return numpy.full((48, 64), rain_scale / roughness)

def misfit(x):
    return 1 + (x[0] - 0.5) ** 2

def advance(depths, rain):
    return depths[:1] + rain

def map_rains():
    return metacomm.map(simulate, {"rain": [1, 2]}, output="output", workers=2)["value"][:].tolist()
"""
CONDITIONS = {
    "README.md": "results['peak'][1] == 1.2 / 0.05",
    "docs/python.md": "results['depth'][7, 10, 20] == 1.2 / 0.05",
    "docs/calibration.md": "abs(best.x[0] - 0.5) < 0.01 and misfits == [5] * 5000",
    "docs/checkpoints.md": "map_rains() == [3650, 7300]",
    "docs/files.md": "map_rains() == [1, 2]",
}


@pytest.mark.parametrize("page", CONDITIONS)
@pytest.mark.exclusive
def test_examples_run(workspace, run_script, page):
    workspace.write_file("sites.toml", '[[site]]\nname = "lab"\nworkers = 2\n')
    workspace.write_file("copy.sh", "#!/bin/sh\ncp in.txt out.txt\n").chmod(0o755)
    blocks = re.findall(r"```python\n(.*?)```", (SOURCE_DIRECTORY / page).read_text(), re.DOTALL)
    # The last example of python.md reads a run of 100 units.
    source = re.sub(r"(\[0\.03, 0\.05\]|\[1\.0, 1\.2\])", r"\1 * 50", "".join(map(textwrap.dedent, blocks)))
    run_script(f"{DEFINITIONS}\n{source}\nassert {CONDITIONS[page]}")
