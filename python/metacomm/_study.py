"""`metacomm.run_study`: `metacomm run --study` from Python."""

from __future__ import annotations

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from ._job import LaunchedJob, make_command_error
from ._library import COMMAND_PATH, ERROR_UNIT_FAILED, SUCCESS
from ._session import Options, list_run_arguments
from .errors import StoppedError, UnitsFailedError


def read_failure_groups(output_directory: Path) -> list[dict[str, Any]]:
    command = [COMMAND_PATH, "failures", str(output_directory), "--all", "--json"]
    completed = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True)
    return json.loads(completed.stdout) if completed.returncode == SUCCESS else []


def run_study(
    study: str | os.PathLike[str],
    *,
    output: str | os.PathLike[str],
    config: str | os.PathLike[str] | None = None,
    workers: int | None = None,
    append: bool = False,
    accept_changes: bool = False,
    recompute: bool = False,
) -> Path:
    """Runs or resumes the study in the file `study`, and returns the output directory once it has ended.

    The other arguments are the options of `metacomm run`. `metacomm.open(output, stage=NAME)` reads a stage.

    Raises:
        UnitsFailedError: Some rows failed in every attempt, without `allow_failures`. Its attribute
            `failures` has those of the first such stage.
        RefusedError: The study file has a mistake, or `output` belongs to another study.
        StoppedError: The job was cancelled, or an error stopped it.
    """
    output_directory = Path(output).expanduser().absolute()
    options: Options = {
        "config": config,
        "workers": workers,
        "accept_changes": accept_changes,
        "recompute": recompute,
    }
    arguments = ["--study", os.path.expanduser(study), *list_run_arguments(options), *["--append"] * append]
    job = LaunchedJob(output_directory, arguments, has_program=False)
    job.start()
    try:
        status, messages = job.wait_for_exit()
    finally:
        job.stop()
    if status == SUCCESS:
        return output_directory
    if status != ERROR_UNIT_FAILED:
        raise make_command_error(status, messages)
    groups = read_failure_groups(output_directory)
    if not groups:
        raise StoppedError(messages.decode(errors="replace").strip())
    stage = groups[0]["stage"]
    failures = {
        group["example"]["unit_id"]: group["example"]["message"]
        for group in groups
        if group["stage"] == stage
    }
    row, message = min(failures.items())
    raise UnitsFailedError(
        f"{len(failures)} rows of the stage {stage} failed; see `metacomm failures {output_directory}`. "
        f"Row {row}: {message}",
        failures,
    )
