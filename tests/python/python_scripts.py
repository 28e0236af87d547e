"""Installs the wheel, and writes scripts that use it."""

import sys
import textwrap

PREAMBLE = "import os, sys, time\nimport numpy\nimport metacomm\n"
RUN = "\nprint(metacomm.map(simulate, {'x': [1, 2]}, output=output, workers=2)['value'][:].tolist())\n"


def install_wheel(workspace, *venv_options, base_interpreter=sys.executable):
    workspace.run_command(base_interpreter, "-m", "venv", "--without-pip", *venv_options, "venv")
    interpreter = workspace.directory / "venv/bin/python"
    wheel = next((workspace.prefix / "share/metacomm/python").glob("*.whl"))
    workspace.run_command(
        base_interpreter, "-m", "pip", "--python", interpreter, "install", "--no-index", wheel
    )
    return interpreter


def write_script(workspace, text, name="model.py"):
    return workspace.write_file(name, PREAMBLE + textwrap.dedent(text))
