"""The interface between the hand-written workflows and a task system."""

import dataclasses
from collections.abc import Callable
from pathlib import Path
from typing import Any, Protocol

from ..sites import HOST_COUNT, SITES

MASTER_ADDRESS, MASTER_PORT = "198.18.0.1", 9123
HOSTS = {site.name: [f"{site.name}-{index}" for index in range(HOST_COUNT)] for site in SITES}
File = Any  # A TaskVine file, or a Dask future.


@dataclasses.dataclass(eq=False, kw_only=True)
class Task:
    priority: float  # Higher starts earlier.
    on_completion: Callable[[Any], None]  # Takes this task.
    site: str | None = None
    host: str | None = None
    output: File = None


@dataclasses.dataclass(eq=False, kw_only=True)
class MemberTask(Task):
    stage: str
    row: int
    command: list[str]  # The names of the inputs are appended.
    inputs: list[File]
    has_grid: bool
    value: int = 0


@dataclasses.dataclass(eq=False, kw_only=True)
class ReductionTask(Task):
    """Takes none of the members' cores, like a fold of metacomm."""

    kind: str
    inputs: list[list[File]]
    should_compress: bool


class TaskSystem(Protocol):
    def declare_file(self, path: Path) -> File: ...

    def submit_task(self, task: MemberTask | ReductionTask) -> None:
        """Sets task.output. Without task.host, the system's own scheduler chooses the host."""

    def wait_for_task(self) -> Task:
        """Returns a completed task, with its value if it is a member. Raises RuntimeError if it failed."""

    def release_file(self, file: File) -> None: ...

    def read_file(self, file: File) -> bytes: ...
