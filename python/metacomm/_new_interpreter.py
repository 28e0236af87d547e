"""Calls a function of this package in a new interpreter, which starts like a worker on the script's host."""

import os
import pickle
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable
from typing import Any, NoReturn

from . import _worker
from ._function.process_state import JobState
from ._job import make_job_environment, make_python_command
from .errors import Error

PROGRAM = "__import__('metacomm._new_interpreter')._new_interpreter.answer_request()"
MAX_OUTPUT_LENGTH = 4000


def answer_request() -> NoReturn:
    """Standard input is a file with the request, and gets the reply."""
    with open(os.dup(0), "r+b") as file:
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        _worker.is_worker = True
        try:
            function, arguments = pickle.load(file)
            reply = pickle.dumps(function(*arguments))
        except BaseException:
            traceback.print_exc()
            sys.stderr.flush()
            os._exit(1)
        file.seek(0)
        file.write(reply)
    os._exit(0)


def call_in_new_interpreter(job: JobState, function: Callable[..., Any], *arguments: Any) -> Any:
    """Raises Error, with the end of its standard error, if the interpreter fails."""
    environment = make_job_environment(job.environment)
    environment.pop("METACOMM_RANK", None)
    with tempfile.TemporaryFile() as file, tempfile.TemporaryFile() as messages:
        pickle.dump((function, arguments), file)
        file.seek(0)
        status = subprocess.call(
            make_python_command(job.directory, PROGRAM),
            cwd=job.directory,
            env=environment,
            stdin=file,
            stdout=subprocess.DEVNULL,
            stderr=messages,
        )
        if status != 0:
            messages.seek(0)
            raise Error(
                f"exit status {status}: {messages.read()[-MAX_OUTPUT_LENGTH:].decode(errors='replace')}"
            )
        os.lseek(file.fileno(), 0, os.SEEK_SET)
        with open(file.fileno(), "rb", closefd=False) as reply:
            return pickle.load(reply)
