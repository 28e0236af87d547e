"""The job that computes a Pool's calls: one that this process starts, or the one whose rank 0 it is."""

import ctypes
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
from pathlib import Path
from typing import IO, Any

from ._library import COMMAND_PATH, ERROR_UNIT_FAILED, SUCCESS, check_status, library
from .errors import Error, RefusedError, StoppedError

EXIT_INVALID_USAGE = 2
PR_SET_PDEATHSIG = 1
THREAD_BINDING_VARIABLES = ("OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY", "KMP_AFFINITY")
MPI_LAUNCHER_PREFIXES = ("PMI_", "PMIX_", "OMPI_")
# Gives a set of strings the same order in every worker.
HASH_SEED_VARIABLE = {"PYTHONHASHSEED": "0"}
RANK_PROGRAM = "sys.exit(__import__('metacomm._rank')._rank.run_rank())"


def make_python_command(working_directory: str, program: str = RANK_PROGRAM) -> list[str]:
    """Python would import modules from the working directory, where the script does not look for them."""
    if Path(__file__).resolve().parents[1] == Path(working_directory):
        return [sys.executable, "-c", f"import sys; {program}"]
    # From version 3.13, the interpreter imports a module before it runs the program.
    options = ["-P"] if sys.version_info >= (3, 13) else []
    return [sys.executable, *options, "-c", f"import sys; sys.path[:] = filter(None, sys.path); {program}"]


def find_unbound_processors() -> set[int] | None:
    """Returns None unless a library's OpenMP runtime may have bound this thread to one processor."""
    is_bound = any(name in os.environ for name in THREAD_BINDING_VARIABLES)
    return os.sched_getaffinity(os.getppid()) if is_bound else None


def make_job_environment(script_environment: dict[str, str]) -> dict[str, str]:
    """If mpiexec started this script, a worker that imports mpi4py must not join that MPI job."""
    prefixes = MPI_LAUNCHER_PREFIXES if script_environment.keys() & {"PMI_RANK", "PMIX_RANK"} else ()
    environment = HASH_SEED_VARIABLE | script_environment
    return {name: value for name, value in environment.items() if not name.startswith(prefixes)}


def make_command_error(status: int, output: bytes) -> Error:
    text = output.decode(errors="replace").strip()
    return RefusedError(text) if status == EXIT_INVALID_USAGE else StoppedError(text)


class LaunchedJob:
    """`metacomm run`, as a child of this process."""

    def __init__(self, output_directory: Path, options: list[str], has_program: bool = True) -> None:
        self.output_directory = output_directory
        self.has_program = has_program  # A study has its own commands.
        self.working_directory = os.getcwd()
        self.options = options
        self.thread_setting = ""  # As in EnsembleDefinition.
        self.environment = dict(
            os.environ
        )  # It is the same at each start, since calls send their differences.
        self.process: subprocess.Popen[bytes] | None = None
        self.messages: IO[bytes]

    def read_status(self) -> dict[str, Any]:
        """Returns the document of `metacomm status --json`, or an empty one."""
        if not (self.output_directory / "job").exists():
            return {}
        command = [COMMAND_PATH, "status", str(self.output_directory), "--json"]
        return json.loads(subprocess.run(command, capture_output=True).stdout or "{}")

    def restore_calls(self, config_path: str) -> None:
        """Copies the call files from the replicas, if those have a run that the output directory has lost."""
        options = ["--config", config_path, "--output", str(self.output_directory)]
        completed = subprocess.run(
            [COMMAND_PATH, "restore-calls", *options, "--", *make_python_command(self.working_directory)],
            cwd=self.working_directory,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            start_new_session=True,
        )
        if completed.returncode != SUCCESS:
            raise make_command_error(completed.returncode, completed.stderr)

    def start(self) -> None:
        command = [COMMAND_PATH, "run", "--quiet", "--output", str(self.output_directory), *self.options]
        set_process_option = ctypes.CDLL(None).prctl

        def prepare_process() -> None:
            # If this process is killed, the job goes on, and the same script can reattach to it.
            set_process_option(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
            if processors:
                os.sched_setaffinity(0, processors)

        program = RANK_PROGRAM
        if self.thread_setting:
            program = f"import os; os.environ['METACOMM_THREAD_SETTING'] = {self.thread_setting!r}; {program}"
        processors = find_unbound_processors()
        self.messages = tempfile.TemporaryFile()
        self.process = subprocess.Popen(
            [*command, "--", *make_python_command(self.working_directory, program)]
            if self.has_program
            else command,
            cwd=self.working_directory,
            env=make_job_environment(self.environment) if self.has_program else self.environment,
            stdin=subprocess.DEVNULL,
            stdout=self.messages,
            stderr=self.messages,
            start_new_session=True,
            preexec_fn=prepare_process,
        )

    def is_running(self) -> bool:
        """A KeyboardInterrupt in Popen.poll can leave its lock held, which blocks Popen.wait for ever."""
        options = os.WEXITED | os.WNOHANG | os.WNOWAIT
        try:
            return self.process is not None and os.waitid(os.P_PID, self.process.pid, options) is None
        except ChildProcessError:
            return False

    def wait_for_exit(self) -> tuple[int, bytes]:
        """Returns the status and the messages of the command, which must have been started."""
        assert self.process is not None
        status = self.process.wait()
        self.process = None
        with self.messages:
            self.messages.seek(0)
            return status, self.messages.read()

    def wait_for_end(self) -> Error | None:
        """Returns the reason if the job has not computed all of its calls. Its messages are in the error."""
        if self.process is None:
            return None
        status, output = self.wait_for_exit()
        if status in (SUCCESS, ERROR_UNIT_FAILED, -signal.SIGKILL):
            return None
        return make_command_error(status, output)

    def stop(self, keeps_job: bool = False) -> None:
        """With `keeps_job`, ends only the command."""
        if self.process is not None:
            self.process.send_signal(signal.SIGKILL if keeps_job else signal.SIGINT)
        self.wait_for_end()


class EnclosingJob:
    """The job of `metacomm run -- python SCRIPT`, whose master runs on a thread of this process."""

    exists = False

    def __init__(self) -> None:
        if EnclosingJob.exists:
            raise Error("under `metacomm run`, a script has one call of metacomm.map or one metacomm.Pool")
        EnclosingJob.exists = True
        self.output_directory = Path(os.environ["METACOMM_OUTPUT_DIRECTORY"])
        self.working_directory = os.getcwd()
        self.environment = dict(os.environ)
        self.thread = threading.Thread(target=self.run_master, daemon=True)
        self.error: Error | None = None

    def run_master(self) -> None:
        try:
            if (status := library.mc_python_run_master(ctypes.c_double(0))) != ERROR_UNIT_FAILED:
                check_status(status)
        except Error as error:
            self.error = error

    def start(self) -> None:
        if self.thread.ident is not None:
            raise StoppedError("the master has ended before this call")
        self.thread.start()

    def is_running(self) -> bool:
        return self.thread.is_alive()

    def wait_for_end(self) -> Error | None:
        if self.thread.is_alive():
            self.thread.join()
        return self.error

    def stop(self, keeps_job: bool = False) -> None:
        """The master ends with this process."""
