"""Drives the installed metacomm commands. conftest.py provides these classes as fixtures."""

import contextlib
import csv
import functools
import json
import os
import signal
import subprocess
import time
import uuid
from pathlib import Path

import psutil
from psutil._pslinux import Process as LinuxProcess

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent
# Generous, because tests share two cores; a passing test never waits this long.
DEFAULT_TIMEOUT = 120
# Every process of a test inherits this variable, so that clean-up also finds daemons and orphans.
TEST_ID_VARIABLE = "END_TO_END_TEST_ID"


def translate_missing_file(method):
    """/proc/PID can outlast the files in it, and psutil 5.9 then raises FileNotFoundError."""

    @functools.wraps(method)
    def call_method(process):
        try:
            return method(process)
        except FileNotFoundError as error:
            raise psutil.NoSuchProcess(process.pid) from error

    return call_method


for method_name in ("_parse_stat_file", "_read_status_file", "cmdline", "environ"):
    setattr(LinuxProcess, method_name, translate_missing_file(getattr(LinuxProcess, method_name)))


def wait_until(get_value, timeout=DEFAULT_TIMEOUT, description="the condition"):
    """Polls get_value until it returns a true value, and returns that value."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout of {timeout} s while waiting for {description}"
        time.sleep(0.05)
    return value


def wait_until_stopped(pid):
    """SIGSTOP is asynchronous. A thread in state D may wait for a stopped child, and runs no user code."""

    def is_stopped():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for name in os.listdir(f"/proc/{pid}/task"):
                if Path(f"/proc/{pid}/task/{name}/stat").read_text().rpartition(") ")[2][0] in "RS":
                    return False
        return True

    wait_until(is_stopped, description=f"the stop of process {pid}")


@functools.cache
def print_once(text):
    """pytest shows what a test has printed only if the test fails."""
    print(text)


def format_toml_value(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_toml_value(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    if value == float("inf"):
        return "inf"
    return json.dumps(str(value) if isinstance(value, Path) else value)


def declare_unobserved(*inputs, side_effects=False):
    """Returns the setting, for a site or the whole job, that stands for what the observer cannot see."""
    return {"unobserved": {"inputs": inputs, "side_effects": side_effects}}


def disable_observer(*inputs, side_effects=False):
    return {"observe": False} | declare_unobserved(*inputs, side_effects=side_effects)


def format_configuration(sites, links=(), **settings):
    """Returns TOML with top-level settings, then one [[site]] or [[link]] table for each dictionary."""
    tables = [("", {"master_site": sites[0]["name"]} | settings)]
    tables += [("[[site]]\n", site) for site in sites] + [("[[link]]\n", link) for link in links]
    return "\n".join(
        header + "".join(f"{key} = {format_toml_value(value)}\n" for key, value in table.items())
        for header, table in tables
    )


class Workspace:
    """A temporary directory in which commands run, with the installation's bin directory first on PATH."""

    def __init__(self, prefix, directory):
        self.prefix = prefix
        self.directory = directory
        self.environment = os.environ | {
            "PATH": f"{prefix / 'bin'}:{os.environ['PATH']}",
            TEST_ID_VARIABLE: uuid.uuid4().hex,
        }
        self.log_paths = []
        self._children = []

    def write_file(self, name, content, mode=0o644):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        path.chmod(mode)
        return path

    def write_configuration(self, sites, links=(), name="job.toml", **settings):
        """Writes format_configuration(...). The first site is the default master_site."""
        return self.write_file(name, format_configuration(sites, links, **settings))

    def write_three_site_configuration(self, worker_count=2, emulate=None, **settings):
        """Writes the sites x86 (master), legacy (ppc32) and arm, with worker_count workers each."""
        profiles = {"x86": "x86_64", "legacy": "ppc32", "arm": "aarch64"}
        sites = [{"name": name, "abi": abi, "workers": worker_count} for name, abi in profiles.items()]
        pairs = [["x86", "legacy"], ["x86", "arm"], ["legacy", "arm"]]
        links = [{"sites": pair, "emulate": emulate} for pair in pairs] if emulate else []
        return self.write_configuration(sites, links, **settings)

    def run_command(self, *command, expected_status=0, timeout=DEFAULT_TIMEOUT, environment=None, text=True):
        """Returns the CompletedProcess. Asserts its exit status, unless expected_status is None."""
        completed = subprocess.run(
            list(map(str, command)),
            cwd=self.directory,
            env=self.environment | (environment or {}),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=text,
            timeout=timeout,
        )
        assert expected_status in (None, completed.returncode), (
            f"{command} exited with status {completed.returncode}:\n{completed.stdout}\n{completed.stderr}"
        )
        return completed

    def run_metacomm(self, *arguments, **options):
        return self.run_command("metacomm", *arguments, **options)

    def start_command(self, *command, environment=None):
        """Returns a Popen that leads its own session. Its attribute log_path has stdout and stderr."""
        log_path = self.directory / f"command-{len(self.log_paths)}.log"
        self.log_paths.append(log_path)
        with log_path.open("wb") as log:
            process = subprocess.Popen(
                list(map(str, command)),
                cwd=self.directory,
                env=self.environment | (environment or {}),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        process.log_path = log_path
        self._children.append(process)
        return process

    def compile_program(self, source, *flags, compiler="mpicc.metacomm"):
        """Compiles source, a path that is absolute or relative to tests/, and returns the executable."""
        source_path = SOURCE_DIRECTORY / "tests" / source
        executable = self.directory / source_path.stem
        self.run_command(compiler, "-O1", source_path, "-o", executable, *flags)
        return executable

    def start_job(self, *program, configuration=None, output="output", options=(), environment=None):
        """Starts `metacomm run [--config configuration] --output output options... -- program...`."""
        arguments = ["--config", configuration] if configuration else []
        arguments += ["--output", output, *options, "--", *program]
        process = self.start_command("metacomm", "run", *arguments, environment=environment)
        return Job(self, self.directory / output, process)

    def run_job(self, *program, expected_status=0, **options):
        """Calls start_job and waits for the exit."""
        job = self.start_job(*program, **options)
        job.wait_for_exit(expected_status)
        return job

    def find_live_processes(self):
        """Returns the running descendants of this workspace's commands, including reparented ones."""
        test_id = self.environment[TEST_ID_VARIABLE]
        processes = []
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error, OSError):
                if process.environ().get(TEST_ID_VARIABLE) == test_id:
                    processes.append(process)
        return processes

    def find_slurm_steps(self):
        """slurmstepd clears its environment, and waits for ever if its srun was killed."""
        processes = psutil.process_iter(["name", "cwd"]) if "SLURM_CONF" in self.environment else []
        identity = {"name": "slurmstepd", "cwd": str(self.directory)}
        return [process for process in processes if process.info == identity]

    def kill_live_processes(self):
        def kill_remaining():
            processes = self.find_live_processes() + self.find_slurm_steps()
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            return not processes

        wait_until(kill_remaining, description="the exit of all processes")
        for child in self._children:
            child.kill()
            child.wait()


class Job:
    """One invocation of `metacomm run`."""

    def __init__(self, workspace, output_directory, process):
        self.workspace = workspace
        self.output_directory = output_directory
        self.process = process

    def read_output(self):
        """Returns the launcher's standard output and standard error so far."""
        return self.process.log_path.read_text(errors="replace")

    def wait_for_exit(self, expected_status=0, timeout=DEFAULT_TIMEOUT):
        exit_status = self.process.wait(timeout)
        assert exit_status == expected_status, f"exit status {exit_status}:\n{self.read_output()}"

    def get_status(self):
        """Returns the parsed output of `metacomm status --json`, or None before the job has a status."""
        completed = self.workspace.run_metacomm(
            "status", self.output_directory, "--json", expected_status=None
        )
        if completed.returncode == 0:
            return json.loads(completed.stdout)
        print_once(f"status {self.output_directory} exited with {completed.returncode}: {completed.stderr}")
        return None

    def wait_for_status(self, predicate, timeout=DEFAULT_TIMEOUT):
        """Returns the first status for which predicate is true. Fails if the launcher exits before that."""

        def get_matching_status():
            has_exited = self.process.poll() is not None
            status = self.get_status()
            if status and predicate(status):
                return status
            assert not has_exited, f"the job ended with the status {status}:\n{self.read_output()}"
            return None

        return wait_until(get_matching_status, timeout, "a matching job status")

    def wait_for_saved_count(self, minimum_count, timeout=DEFAULT_TIMEOUT):
        return self.wait_for_status(lambda status: status["saved_count"] >= minimum_count, timeout)

    def find_processes(self, role, **attributes):
        """Returns the status entries of the live processes with this role and attributes (site, rank)."""
        expected_items = (attributes | {"role": role}).items()
        return [
            entry
            for entry in (self.get_status() or {}).get("processes", [])
            if expected_items <= entry.items() and entry.get("pid") and psutil.pid_exists(entry["pid"])
        ]

    def wait_for_process(self, role, **attributes):
        """Returns the first of find_processes(...). The status lists a process some time after its start."""
        return wait_until(lambda: self.find_processes(role, **attributes), description=f"a {role}")[0]

    def wait_for_agent(self, site):
        def find_agents(status):
            return [agent for agent in status["agents"] if agent["site"] == site]

        return find_agents(self.wait_for_status(find_agents))[0]

    def signal_process(self, role, signal_number, index=0, **attributes):
        """Waits for find_processes(...)[index], sends it signal_number, and returns its status entry."""

        def send_signal():
            with contextlib.suppress(IndexError, ProcessLookupError):
                entry = self.find_processes(role, **attributes)[index]
                os.kill(entry["pid"], signal_number)
                return entry
            return None

        return wait_until(send_signal, description=f"{role} {index} with {attributes}")

    def kill_process(self, role, index=0, **attributes):
        return self.signal_process(role, signal.SIGKILL, index, **attributes)

    @contextlib.contextmanager
    def pause_process(self, role, index=0, **attributes):
        """Stops the process for the duration of the with block."""
        entry = self.signal_process(role, signal.SIGSTOP, index, **attributes)
        try:
            wait_until_stopped(entry["pid"])
            yield entry
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(entry["pid"], signal.SIGCONT)

    def verify_results(self, expected_status=0):
        return self.workspace.run_metacomm("verify", self.output_directory, expected_status=expected_status)

    def export_rows(self, *options):
        """Returns the CSV export as one dictionary per row."""
        path = self.workspace.directory / "export.csv"
        self.workspace.run_metacomm(
            "export", self.output_directory, "--format", "csv", "--output", path, *options
        )
        with path.open(newline="", encoding="utf-8") as file:
            return list(csv.DictReader(file))

    def export_dataset(self, *options):
        """Returns the NetCDF export as an xarray dataset."""
        import xarray  # Slow to import, and few tests need it.

        path = self.workspace.directory / "export.nc"
        self.workspace.run_metacomm(
            "export", self.output_directory, "--format", "netcdf", "--output", path, *options
        )
        return xarray.load_dataset(path)
