"""Fixtures of the end-to-end tests.

METACOMM_BUILD_DIRECTORY selects the build (default: build/). It is installed into a temporary prefix, unless
METACOMM_PREFIX names an installation.
"""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import SOURCE_DIRECTORY, Workspace
from launcher_support import port_reservations

REPORTED_LOG_SIZE = 4000

# A shell starts a background job with SIGINT ignored, which the programs under test would inherit.
signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="session")
def build_directory():
    return Path(os.environ.get("METACOMM_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build")).resolve()


@pytest.fixture(scope="session")
def prefix(build_directory, tmp_path_factory):
    if "METACOMM_PREFIX" in os.environ:
        return Path(os.environ["METACOMM_PREFIX"]).resolve()
    directory = tmp_path_factory.mktemp("prefix")
    subprocess.run(["cmake", "--install", build_directory, "--prefix", directory], check=True)
    return directory


@pytest.fixture(scope="session")
def compile_program(prefix, tmp_path_factory):
    """Workspace.compile_program, with each executable built once per session."""
    executables = {}

    def compile_once(source, *flags, **options):
        key = (source, flags, tuple(options.items()))
        if key not in executables:
            workspace = Workspace(prefix, tmp_path_factory.mktemp("program"))
            executables[key] = workspace.compile_program(source, *flags, **options)
        return executables[key]

    return compile_once


@pytest.fixture
def workspace(prefix, tmp_path, request):
    """A Workspace whose processes are killed after the test. Its directory is kept if the test fails."""
    failure_count = request.session.testsfailed
    workspace = Workspace(prefix, tmp_path)
    yield workspace
    workspace.kill_live_processes()
    port_reservations.close()
    if request.session.testsfailed == failure_count:
        shutil.rmtree(tmp_path, ignore_errors=True)
        return
    for path in workspace.log_paths + sorted(tmp_path.glob("*/logs/*")):
        if path.is_file() and (text := path.read_text(errors="replace")):
            print(f"--- {path}\n{text[-REPORTED_LOG_SIZE:]}")


@pytest.fixture
def typed_ensemble(compile_program):
    return compile_program("programs/typed_ensemble.c")
