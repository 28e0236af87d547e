"""What a function may read of the script's process: sys.path, sys.argv, the environment and the directory."""

import dataclasses
import os
import re
import sys
from pathlib import Path

from . import command_line
from .declarations import Declarations
from .digests import References
from .modules import compute_digest
from .unpacking import ProcessState

# Code that uses one of these may start a program, which may read any environment variable.
CHILD_PROCESS_NAMES = {"subprocess", "system", "popen"}
LIBRARY_PATH_PARTS = ("-packages/", os.path.join(sys.prefix, "share"), os.path.join(sys.prefix, "lib"))
VARIABLE_REFERENCE_PATTERN = re.compile(r"\$\{?(\w+)")


@dataclasses.dataclass
class JobState:
    """The script's state with which its workers start."""

    directory: str
    environment: dict[str, str]
    arguments: list[str]  # sys.argv.
    shared_strings: list[str]  # Those of the shared inputs, which may name environment variables too.
    declarations: Declarations


def read_initial_environment() -> dict[str, str]:
    entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
    return dict(entry.split("=", 1) for entry in entries if "=" in entry)


def list_changed_variables(environment: dict[str, str]) -> dict[str, str | None]:
    """Returns the environment variables that differ from `environment`, with None for a removed one."""
    names = sorted(environment.keys() | os.environ.keys())
    return {name: os.environ.get(name) for name in names if os.environ.get(name) != environment.get(name)}


def count_leading_paths(python_path: str) -> int:
    """Of the entries of sys.path before those that the interpreter has from `python_path` or of its own."""
    entries = [entry for entry in python_path.split(os.pathsep) if python_path]
    first_entry = os.path.abspath(entries[0]) if entries else None
    for index, entry in enumerate(sys.path):
        is_standard = entry.startswith(sys.base_prefix) and entry.endswith(".zip")
        if is_standard or (entry == first_entry and entry not in sys.path[index + 1 :]):
            return index
    return 0


def capture_process_state(
    references: References, strings: set[str], job: JobState, digests: dict[str, str]
) -> ProcessState:
    """Adds to `digests`. Libraries set environment variables too, so only those that the code may read count.

    `strings` are those that the function reaches.
    """
    used_names, initial_environment = references.used_names, read_initial_environment()
    strings = strings.union(*(VARIABLE_REFERENCE_PATTERN.findall(text) for text in strings if "$" in text))
    starts_programs = not CHILD_PROCESS_NAMES.isdisjoint(used_names | references.module_names)

    def select_variables(environment: dict[str, str], takes_unnamed: bool) -> dict[str, str | None]:
        return {
            name: value
            for name, value in list_changed_variables(environment).items()
            if name in strings
            or (takes_unnamed and not any(part in str(value) for part in LIBRARY_PATH_PARTS))
        }

    environment = select_variables(initial_environment, starts_programs)
    for name, value in environment.items():
        digests[f"environment variable {name}"] = compute_digest(ascii(value).encode())
    if (directory := os.path.relpath(os.getcwd(), job.directory)) != os.curdir:
        digests["working directory"] = compute_digest(os.fsencode(directory))
    if "argv" in used_names or sys.argv != job.arguments:
        digests[command_line.DIGEST_NAME] = repr(sys.argv[1:])
    leading_count = count_leading_paths(initial_environment.get("PYTHONPATH", ""))
    other_paths = [entry for entry in sys.path[leading_count:] if not entry.startswith(sys.base_prefix)]
    search_path = [str(Path(entry).resolve()) for entry in (*sys.path[:leading_count], *other_paths)]
    environment |= select_variables(job.environment, True)
    return ProcessState(search_path, sys.argv, environment, directory, leading_count)
