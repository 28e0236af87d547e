"""Fixtures for scripts that use the Python client, which is installed from the wheel."""

import pytest
from harness import Workspace
from python_scripts import install_wheel, write_script


@pytest.fixture(scope="session")
def python(prefix, tmp_path_factory):
    """The interpreter of a virtual environment with the wheel and the system's packages."""
    directory = tmp_path_factory.mktemp("environment")
    return install_wheel(Workspace(prefix, directory), "--system-site-packages")


@pytest.fixture
def run_script(workspace, python):
    """Writes model.py with the usual imports, and runs it. Returns the CompletedProcess."""

    def run(text, *arguments, **options):
        return workspace.run_command(python, write_script(workspace, text), *arguments, **options)

    return run
