"""Runs the workflows' tasks with TaskVine. Grids are temporary files, which move between the workers."""

import shlex
import sys
from pathlib import Path

from ndcctools import taskvine

from . import reductions
from .tasks import MASTER_PORT, File, MemberTask, ReductionTask, Task

SETTINGS = {
    "proportional-resources": 0,
    "worker-source-max-transfers": 100,
    "transient-error-interval": 1,
    "attempt-schedule-depth": 1000,
}


class TaskVineSystem:
    def __init__(self, submit_multiplier: float) -> None:
        self._manager = taskvine.Manager(port=MASTER_PORT)
        self._manager.enable_peer_transfers()
        self._manager.set_scheduler("files")
        for name, value in (SETTINGS | {"resource-submit-multiplier": submit_multiplier}).items():
            self._manager.tune(name, value)
        self._tasks: dict[int, Task] = {}

    def declare_file(self, path: Path) -> File:
        return self._manager.declare_file(str(path), cache=True)

    def submit_task(self, task: MemberTask | ReductionTask) -> None:
        if isinstance(task, MemberTask):
            files = {f"input{index}": file for index, file in enumerate(task.inputs)}
            # Only a standard output of at most 1 KB comes with the completion, without a blocking round trip.
            command = (
                f"METACOMM_UNIT_ID={task.row} {shlex.join([*task.command, *files])} && read value <value.txt"
            )
            vine_task = taskvine.Task(command + " && echo $value", cores=1)
        else:
            groups = [
                {f"input{group_index}-{index}": file for index, file in enumerate(group)}
                for group_index, group in enumerate(task.inputs)
            ]
            files = {name: file for group in groups for name, file in group.items()}
            arguments = [task.kind, str(int(task.should_compress)), *map(",".join, groups)]
            vine_task = taskvine.Task(shlex.join([sys.executable, reductions.__file__, *arguments]))
            vine_task.set_cores(0)
        vine_task.set_memory(100)
        vine_task.set_disk(100)
        vine_task.set_priority(task.priority)
        for name, file in files.items():
            vine_task.add_input(file, name)
        if isinstance(task, ReductionTask) or task.has_grid:
            task.output = self._manager.declare_temp()
            vine_task.add_output(task.output, "grid.npy")
        if task.host:
            vine_task.add_feature(task.host)
        self._tasks[self._manager.submit(vine_task)] = task

    def wait_for_task(self) -> Task:
        while not (vine_task := self._manager.wait(5)):
            pass
        if not vine_task.successful():
            raise RuntimeError(f"{vine_task.command}: {vine_task.result}: {vine_task.std_output}")
        task = self._tasks.pop(vine_task.id)
        if isinstance(task, MemberTask):
            task.value = int(vine_task.std_output)
        return task

    def release_file(self, file: File) -> None:
        self._manager.undeclare_file(file)

    def read_file(self, file: File) -> bytes:
        self._manager.fetch_file(file)
        return file.contents()
