"""Runs a range of seeds, and prints each one's violations. The directory of a failed seed is kept."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import SOURCE_DIRECTORY, Workspace

from history.hosts.checks import HOST_CHECKS
from history.hosts.scenario import HostScenario
from history.hosts.workloads import UNIT_SECONDS
from history.record import find_violations

HISTORY_TIMEOUT = 600


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 -m history.hosts", description=__doc__)
    parser.add_argument("--prefix", type=Path, required=True, help="an installation of metacomm")
    parser.add_argument("--directory", type=Path, help="for the histories; default: a new temporary one")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=5)
    parser.add_argument("--fault-count", type=int, default=3, help="in each history")
    parser.add_argument(
        "--faults",
        nargs="*",
        default=[],
        metavar="NAME[@HOST]",
        help="the first faults; default host: the master's",
    )
    parser.add_argument("--job-count", type=int, default=1, help="how many histories run at a time")
    parser.add_argument("--in-namespaces", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def build_programs(prefix, directory):
    directory.mkdir(parents=True, exist_ok=True)
    workspace = Workspace(prefix, directory)
    workspace.compile_program("history/ensemble_client.c")
    workspace.compile_program("history/reissue_client.c")
    shim_source = SOURCE_DIRECTORY / "tests/history/hosts/host_shim.c"
    workspace.run_command("cc", "-O1", "-shared", "-fPIC", shim_source, "-o", "host_shim.so")
    with zipfile.ZipFile(next(prefix.glob("share/metacomm/python/*.whl"))) as wheel:
        for member in wheel.infolist():
            os.chmod(wheel.extract(member, directory / "packages"), 0o755)


def run_history(arguments):
    """Returns the exit status of this process, which is the first of its namespaces."""
    seed, program_directory = arguments.first_seed, arguments.directory / "programs"
    workspace = Workspace(arguments.prefix, arguments.directory / str(seed))
    workspace.directory.mkdir()
    search_path = f"{program_directory / 'packages'}:{os.environ.get('PYTHONPATH', '')}"
    workspace.environment |= {"PYTHONPATH": search_path, "HISTORY_UNIT_SECONDS": str(UNIT_SECONDS)}
    scenario = HostScenario(workspace, program_directory, seed, arguments.fault_count, arguments.faults)
    history = scenario.run()
    has_ended = not history.select("timeout")
    violations = find_violations(history, HOST_CHECKS + list(scenario.workload.checks if has_ended else []))
    faults = ", ".join(fault.action for fault in history.select("fault"))
    print(f"{type(scenario.workload).__name__}, {scenario.launcher}: {faults}")
    for name, messages in violations.items():
        print(f"  {name} ({len(messages)}): {messages[0][:1500]}")
    if violations:
        workspace.write_file(
            "processes.txt", workspace.run_command("ps", "-e", "-o", "pid,stat,uid,args").stdout
        )
    return 1 if violations else 0


def run_in_namespaces(arguments, seed):
    """Returns whether the seed has passed. The end of its namespaces ends all of its processes."""
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
    command += [] if os.geteuid() == 0 else ["--map-root-user"]
    # The shell reaps the orphans.
    command += [
        "sh",
        "-c",
        '"$@"; exit',
        "sh",
        "timeout",
        HISTORY_TIMEOUT,
        sys.executable,
        "-m",
        "history.hosts",
    ]
    command += ["--in-namespaces", "--prefix", arguments.prefix, "--directory", arguments.directory]
    command += ["--first-seed", seed, "--fault-count", arguments.fault_count, "--faults", *arguments.faults]
    start_time = time.monotonic()
    completed = subprocess.run(
        list(map(str, command)), cwd=SOURCE_DIRECTORY / "tests", capture_output=True, text=True
    )
    has_passed = completed.returncode == 0
    outcome = f"{'passed' if has_passed else 'FAILED'} in {time.monotonic() - start_time:.0f} s"
    print(f"seed {seed} {outcome}: {completed.stdout}{completed.stderr}".rstrip(), flush=True)
    if has_passed:
        shutil.rmtree(arguments.directory / str(seed))
    return has_passed


def main():
    arguments = parse_arguments()
    if arguments.in_namespaces:
        return run_history(arguments)
    arguments.prefix = arguments.prefix.resolve()
    arguments.directory = (arguments.directory or Path(tempfile.mkdtemp(prefix="histories-"))).resolve()
    build_programs(arguments.prefix, arguments.directory / "programs")
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with ThreadPoolExecutor(arguments.job_count) as executor:
        passed_count = sum(executor.map(lambda seed: run_in_namespaces(arguments, seed), seeds))
    print(f"{passed_count} of {len(seeds)} histories passed; the others are in {arguments.directory}")
    return 0 if passed_count == len(seeds) else 1


sys.exit(main())
