"""Runs the workflows' tasks with Dask. Grids stay in the workers' memory, and move between the workers.

The scheduler and the workers preload this module.
"""

import os
import queue
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import distributed
from distributed.comm.inproc import global_manager

from .reductions import reduce_inputs
from .tasks import HOSTS, MASTER_ADDRESS, MASTER_PORT, File, MemberTask, ReductionTask, Task

global_manager._ip = "127.0.0.1"  # Disables the address detection of the inproc transport.
TOPIC = "completions"


def report_completion(value: int) -> None:
    """Sends `value` as an event, since gathering it would take a further task and round trip."""
    worker = distributed.get_worker()
    worker.log_event(TOPIC, (worker.get_current_task(), value))


def run_member(row: int, command: list[str], has_grid: bool, inputs: list[bytes]) -> bytes:
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, f"input{index}") for index in range(len(inputs))]
        for path, data in zip(paths, inputs, strict=True):
            path.write_bytes(data)
        environment = os.environ | {"METACOMM_UNIT_ID": str(row)}
        subprocess.run([*command, *map(str, paths)], cwd=directory, env=environment, check=True)
        grid = Path(directory, "grid.npy").read_bytes() if has_grid else b""
        report_completion(int(Path(directory, "value.txt").read_text()))
    return grid


def run_reduction(kind: str, should_compress: bool, inputs: list[list[bytes]]) -> bytes:
    summary = reduce_inputs(kind, should_compress, inputs)
    report_completion(0)
    return summary


class DaskSystem:
    def __init__(self) -> None:
        self._client = distributed.Client(f"tcp://{MASTER_ADDRESS}:{MASTER_PORT}", timeout=120)
        self._completions: queue.SimpleQueue[tuple[str, int]] = queue.SimpleQueue()
        self._client.subscribe_topic(TOPIC, lambda event: self._completions.put(event[1]))
        self._tasks: dict[str, Task] = {}
        self._task_count = 0

    def declare_file(self, path: Path) -> File:
        """A worker at the master's site reads it."""
        return self._client.submit(Path.read_bytes, path, workers=HOSTS["home"])

    def submit_task(self, task: MemberTask | ReductionTask) -> None:
        self._task_count += 1
        # Dask estimates durations for each prefix of the keys.
        key = f"{task.stage if isinstance(task, MemberTask) else 'reduction'}-{self._task_count}"
        options: dict[str, Any] = {"key": key, "priority": task.priority, "workers": task.host}
        if isinstance(task, MemberTask):
            arguments = (task.row, task.command, task.has_grid, task.inputs)
            task.output = self._client.submit(run_member, *arguments, resources={"core": 1}, **options)
        else:
            task.output = self._client.submit(
                run_reduction, task.kind, task.should_compress, task.inputs, **options
            )
        self._tasks[key] = task

    def wait_for_task(self) -> Task:
        while True:
            try:
                key, value = self._completions.get(timeout=5)
                break
            except queue.Empty:
                for key, task in self._tasks.items():
                    if task.output.status == "error":
                        raise RuntimeError(f"task {key} failed") from task.output.exception()
        task = self._tasks.pop(key)
        if isinstance(task, MemberTask):
            task.value = value
        return task

    def release_file(self, file: File) -> None:
        file.release()

    def read_file(self, file: File) -> bytes:
        return file.result()
