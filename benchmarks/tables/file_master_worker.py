"""A hand-written master-worker for Raven over plain TCP, with zstd for each file and no fault tolerance.

usage: file_master_worker.py master|worker ADDRESS PORT ZSTD_LEVEL SLOT_COUNT OUTPUT_DIRECTORY FILE...

It runs in the directory of the case. Workers read the model in place, so only the rainfall and the parameters
are sent. Each slot has three connections, which overlap its transfers with its computation.
"""

import csv
import json
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CONNECTIONS_PER_SLOT = 3
ROLE, ADDRESS, PORT, ZSTD_LEVEL, SLOT_COUNT, OUTPUT_DIRECTORY, *FILE_NAMES = sys.argv[1:]
CONNECTION_COUNT = CONNECTIONS_PER_SLOT * int(SLOT_COUNT)


def send_blobs(connection: socket.socket, *blobs: bytes) -> None:
    connection.sendall(b"".join(len(blob).to_bytes(4, "big") + blob for blob in blobs))


def receive_blob(connection: socket.socket) -> bytes:
    """Returns nothing at the end of the connection."""
    size = int.from_bytes(connection.recv(4, socket.MSG_WAITALL), "big")
    return connection.recv(size, socket.MSG_WAITALL) if size else b""


def compress_file(path: Path) -> bytes:
    return subprocess.check_output(["zstd", "-c", f"-{ZSTD_LEVEL}", path])


def serve_connection(connection: socket.socket, members: Iterator[tuple[int, dict[str, str]]]) -> None:
    with connection:
        for unit_id, row in members:
            send_blobs(connection, json.dumps(row).encode(), compress_file(Path(f"rain/{unit_id}")))
            for name in FILE_NAMES:
                Path(OUTPUT_DIRECTORY, f"{unit_id}-{name}.zst").write_bytes(receive_blob(connection))


def run_master() -> None:
    members = enumerate(list(csv.DictReader(Path("members.csv").read_text().splitlines())))
    with socket.create_server((ADDRESS, int(PORT)), backlog=CONNECTION_COUNT) as listener:
        with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
            futures = [
                pool.submit(serve_connection, listener.accept()[0], members) for _ in range(CONNECTION_COUNT)
            ]
        for future in futures:
            future.result()


def connect_to_master() -> socket.socket:
    while True:
        try:
            return socket.create_connection((ADDRESS, int(PORT)))
        except ConnectionRefusedError:
            time.sleep(0.01)


def run_members(slots: threading.Semaphore) -> None:
    template = Path("model/model.rvp.tpl").read_text()
    with connect_to_master() as connection, tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(shutil.copytree("model", name, dirs_exist_ok=True))
        while row := receive_blob(connection):
            rainfall = receive_blob(connection)
            with slots:
                (directory / "model.rvp").write_text(template.format_map(json.loads(row)))
                subprocess.run(["zstd", "-dqfo", directory / "rain.rvt"], input=rainfall, check=True)
                command = ["raven", "model", "-o", "./"]
                subprocess.run(command, cwd=directory, stdout=subprocess.DEVNULL, check=True)
                outputs = [compress_file(directory / file_name) for file_name in FILE_NAMES]
            send_blobs(connection, *outputs)


def run_worker() -> None:
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        list(pool.map(run_members, [threading.Semaphore(int(SLOT_COUNT))] * CONNECTION_COUNT))


if __name__ == "__main__":
    {"master": run_master, "worker": run_worker}[ROLE]()
