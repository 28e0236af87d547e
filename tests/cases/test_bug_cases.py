"""Runs each script in bugs/, and one that fails or has changed also without its trigger (CONTROL=1).

A script exits with 0 (pass), 1 (failure) or 2 (set-up error). The line "# Expected failure: open" marks a bug
that is not fixed: the script must then report a failure. With "# Expected failure: race", it may also pass.

A script has changed if it is untracked or differs from METACOMM_BASE_COMMIT (default: HEAD).
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

BUGS_DIRECTORY = Path(__file__).parent / "bugs"
SCRIPTS = sorted(path for path in BUGS_DIRECTORY.glob("*/*.sh") if not path.name.endswith("common.sh"))
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "metacomm"
CASE_PYTHON = CACHE_DIRECTORY / "case-python/bin/python"
TIMEOUT_SECONDS = 900
CLEANUP_TIMEOUT_SECONDS = 30
FAILURE_STATUS = 1
SETUP_ERROR_STATUS = 2


def create_python_environment(directory, interpreter, prefix):
    command = [interpreter, "-m", "venv", "--without-pip", "--system-site-packages", directory]
    subprocess.run(command, check=True)
    wheel = next((prefix / "share/metacomm/python").glob("*.whl"))
    command = [directory / "bin/python", "-m", "pip", "install", "--quiet", "--no-index", "--no-deps", wheel]
    subprocess.run(command, check=True)


@pytest.fixture(scope="session")
def public_directory(prefix):
    """The installation and two Python environments, which the users of the cases in privacy/ can read."""
    with tempfile.TemporaryDirectory(prefix="metacomm-cases.") as name:
        directory = Path(name)
        directory.chmod(0o755)
        shutil.copytree(prefix, directory / "prefix", symlinks=True)
        create_python_environment(directory / "system-python", sys.executable, prefix)
        if CASE_PYTHON.exists():
            create_python_environment(directory / "case-python", CASE_PYTHON, prefix)
        yield directory


def stop_case(process):
    """SIGTERM lets a case end its jobs and remove its files."""
    os.killpg(process.pid, signal.SIGTERM)
    try:
        process.wait(CLEANUP_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)


def run_case(script, public_directory, **variables):
    """Returns the verdict, "PASS" or "FAIL", and its line. Any other end of the script fails the test."""
    # Other users cannot read CASE_PYTHON, which is in a home directory.
    python_name = "system-python" if script.parent.name == "privacy" else "case-python"
    search_path = [
        public_directory / "prefix/bin",
        public_directory / python_name / "bin",
        os.environ["PATH"],
    ]
    environment = os.environ | variables | {"PATH": ":".join(map(str, search_path))}
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        options = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output, "env": environment}
        with subprocess.Popen(["bash", script], start_new_session=True, **options) as process:
            try:
                exit_status = process.wait(TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                stop_case(process)
                exit_status = None
        output.seek(0)
        text = output.read()
    print(text)
    lines = re.findall(r"^(?:PASS|FAIL|SETUP ERROR): .*", text, re.MULTILINE)
    line = lines[-1] if lines else "no verdict"
    if exit_status == SETUP_ERROR_STATUS and (os.geteuid() != 0 or not CASE_PYTHON.exists()):
        pytest.skip(f"the case may need root or {CASE_PYTHON}: {line}")
    verdict = line.partition(":")[0]
    assert (exit_status, verdict) in [(0, "PASS"), (FAILURE_STATUS, "FAIL")], line
    return verdict, line


def get_failure_mark(script):
    match = re.search(r"^# Expected failure: (open|race)$", script.read_text(), re.MULTILINE)
    return match and match[1]


@pytest.fixture(scope="session")
def changed_scripts():
    """Outside a git repository, no script counts as changed."""
    base_commit = os.environ.get("METACOMM_BASE_COMMIT", "HEAD")
    names = []
    for arguments in (
        ["diff", "--name-only", "--relative", base_commit],
        ["ls-files", "--others"],
    ):
        names += subprocess.run(["git", *arguments], cwd=BUGS_DIRECTORY, capture_output=True).stdout.split()
    return {BUGS_DIRECTORY / os.fsdecode(name) for name in names}


def make_parameter(script):
    marks = [pytest.mark.exclusive] if "\n# Exclusive\n" in script.read_text() else []
    return pytest.param(script, marks=marks, id=f"{script.parent.name}/{script.stem}")


@pytest.mark.parametrize("script", list(map(make_parameter, SCRIPTS)))
def test_case(script, public_directory, changed_scripts):
    verdict, line = run_case(script, public_directory)
    if verdict == "FAIL" or script in changed_scripts:
        control_verdict, control_line = run_case(script, public_directory, CONTROL="1")
        assert control_verdict == "PASS", f"control: {control_line}; case: {line}"
    mark = get_failure_mark(script)
    if mark and verdict == "FAIL":
        pytest.xfail(line)
    assert verdict == "PASS", line
    assert mark != "open", f"the case passes, so remove its line '# Expected failure': {line}"


@pytest.mark.parametrize(
    "script",
    [path for path in SCRIPTS if "# Also passes with STATELESS_WORKERS=1." in path.read_text()],
    ids=lambda path: path.stem,
)
def test_case_with_omitted_tasks(script, public_directory):
    verdict, line = run_case(script, public_directory, STATELESS_WORKERS="1")
    assert verdict == "PASS", line


def test_readme_lists_exactly_the_open_cases():
    readme = (BUGS_DIRECTORY.parents[2] / "README.md").read_text()
    listed_scripts = {BUGS_DIRECTORY / name for name in re.findall(r"\(tests/cases/bugs/(.*?)\)", readme)}
    assert listed_scripts == set(filter(get_failure_mark, SCRIPTS))
