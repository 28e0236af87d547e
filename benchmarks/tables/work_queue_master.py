"""Runs the commands in a file, one per line, with Work Queue, and writes RESULT_DIRECTORY/INDEX.zst for each.

usage: work_queue_master.py COMMAND_FILE RESULT_DIRECTORY PORT WINDOW_SIZE PREFETCH file|stdout

Each command leaves its result in result.zst. Work Queue fetches an output file with one round trip per task,
and the standard output of all finished tasks of a worker with one round trip in all.
"""

import base64
import sys
from pathlib import Path

from ndcctools import work_queue


def main() -> None:
    command_file, result_directory, port, window_size, prefetch, transfer = sys.argv[1:]
    commands = list(enumerate(Path(command_file).read_text().splitlines()))[::-1]
    queue = work_queue.WorkQueue(int(port))
    queue.tune("resource-submit-multiplier", int(prefetch))
    queue.tune("proportional-resources", 0)
    outstanding_count = 0
    while commands or outstanding_count > 0:
        while commands and outstanding_count < int(window_size):
            index, command = commands.pop()
            task = work_queue.Task(command + (" && base64 -w0 result.zst" if transfer == "stdout" else ""))
            task.specify_tag(f"{result_directory}/{index}.zst")
            if transfer == "file":
                task.specify_output_file(task.tag, "result.zst", cache=False)
            for specify_resource in (task.specify_cores, task.specify_memory, task.specify_disk):
                specify_resource(1)
            task.specify_gpus(0)
            queue.submit(task)
            outstanding_count += 1
        if task := queue.wait(5):
            if task.result != work_queue.WORK_QUEUE_RESULT_SUCCESS or task.return_status != 0:
                sys.exit(f"task {task.tag}: result {task.result}, exit status {task.return_status}")
            if transfer == "stdout":
                Path(task.tag).write_bytes(base64.b64decode(task.output))
            outstanding_count -= 1


if __name__ == "__main__":
    main()
