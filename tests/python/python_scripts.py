"""Installs the wheel, and writes scripts that use it."""

import sys
import textwrap

PREAMBLE = "import os, sys, time\nimport numpy\nimport metacomm\n"


def install_wheel(workspace, *venv_options):
    workspace.run_command(sys.executable, "-m", "venv", "--without-pip", *venv_options, "venv")
    interpreter = workspace.directory / "venv/bin/python"
    wheel = next((workspace.prefix / "share/metacomm/python").glob("*.whl"))
    workspace.run_command(
        sys.executable, "-m", "pip", "--python", interpreter, "install", "--no-index", wheel
    )
    return interpreter


def write_script(workspace, text, name="model.py"):
    return workspace.write_file(name, PREAMBLE + textwrap.dedent(text))
