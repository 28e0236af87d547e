"""Fixtures of the end-to-end tests.

METACOMM_BUILD_DIRECTORY selects the build (default: build/). It is installed into a temporary prefix, unless
METACOMM_PREFIX names an installation. With METACOMM_PRIVATE_NETWORK=1, which needs root, each pytest worker
has a network namespace of its own.
"""

import fcntl
import hashlib
import os
import shlex
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from harness import SOURCE_DIRECTORY, Workspace
from launcher_support import port_reservations

REPORTED_LOG_SIZE = 4000

# With LANG, every process opens the files of 12 locale categories, and the observer stops it for each
# (journal/build-time.md). The other categories of C.UTF-8 equal those of the default locale.
os.environ.pop("LANG", None)
os.environ["LC_CTYPE"] = "C.utf8"

# A shell starts a background job with SIGINT ignored, which the programs under test would inherit.
# A pytest worker inherits the default from its controller, and may run the tests on another thread.
if threading.current_thread() is threading.main_thread():
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes(specs):
    """A job whose hosts a test has killed no longer reserves its ports, and listens on them again later."""
    if os.environ.get("METACOMM_PRIVATE_NETWORK") != "1":
        return
    # Slurm resolves names with AI_ADDRCONFIG, for which 127.0.0.1 alone does not count.
    script = 'ip link set lo up; ip address add 127.0.1.1/8 dev lo; exec "$@"'
    for spec in specs:
        spec.python = shlex.join(["unshare", "--net", "sh", "-ec", script, "sh", sys.executable])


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
def build_once(prefix, tmp_path_factory):
    """Calls build(workspace) once for each key among all pytest workers, and returns its directory."""
    session_directory = tmp_path_factory.getbasetemp()
    if "PYTEST_XDIST_WORKER" in os.environ:
        session_directory = session_directory.parent

    def build_in_shared_directory(key, build):
        directory = session_directory / f"build-{hashlib.sha256(repr(key).encode()).hexdigest()[:16]}"
        with directory.with_suffix(".lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not directory.with_suffix(".done").exists():
                directory.mkdir(exist_ok=True)
                build(Workspace(prefix, directory))
                directory.with_suffix(".done").touch()
        return directory

    return build_in_shared_directory


@pytest.fixture(scope="session")
def compile_program(build_once):
    """Workspace.compile_program, with each executable built once per session."""

    def compile_once(source, *flags, **options):
        key = (source, flags, options)
        directory = build_once(key, lambda workspace: workspace.compile_program(source, *flags, **options))
        return directory / Path(source).stem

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
