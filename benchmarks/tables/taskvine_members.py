"""Usage: taskvine_members.py WORKER_COUNT MEMBER_COUNT SHARED_PATH COMMAND...

Runs COMMAND ID for each member with TaskVine, which caches SHARED_PATH on its worker, and prints the outputs.
"""

import os
import shlex
import subprocess
import sys

from ndcctools import taskvine


def main() -> None:
    worker_count, member_count, shared_path, *command = sys.argv[1:]
    manager = taskvine.Manager(port=0)
    manager.disable_peer_transfers()
    resources = ["--cores", worker_count, "--gpus", "0", "--memory", "10000", "--disk", "20000"]
    worker = subprocess.Popen(
        ["vine_worker", "--single-shot", *resources, "--workspace", "worker", "127.0.0.1", str(manager.port)],
        stdout=subprocess.DEVNULL,
    )
    shared_file = manager.declare_file(shared_path, cache=True)
    for index in range(int(member_count)):
        task = taskvine.Task(f"exec {shlex.join(command)} {index}")
        task.set_cores(1)
        task.add_input(shared_file, os.path.basename(shared_path))
        manager.submit(task)
    while not manager.empty():
        if finished_task := manager.wait(5):
            print(finished_task.std_output)
    worker.terminate()
    worker.wait()


if __name__ == "__main__":
    main()
