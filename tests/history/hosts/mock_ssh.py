"""Stands in for ssh. As with a real server, a command is no descendant of its client.

Otherwise an agent that ends, and kills its orphans, would kill agents that its host started elsewhere.
"""

import contextlib
import os
import socket
import subprocess
import sys
import threading
from pathlib import Path


def serve_client(connection, workspace):
    message, descriptors, _, _ = socket.recv_fds(connection, 1 << 16, 3)
    if len(descriptors) != 3:
        return
    client_host, host, command = message.decode().split("\0")
    process = subprocess.Popen(
        [workspace.directory / "enter_host", host, "sh", "-c", f"cd && {command}"],
        env=workspace.environment | {"HISTORY_SSH_CLIENT": client_host},
        **dict(zip(("stdin", "stdout", "stderr"), descriptors, strict=True)),
    )
    for descriptor in descriptors:
        os.close(descriptor)

    def kill_after_client():
        with connection, contextlib.suppress(OSError):
            connection.recv(1)
        process.kill()

    threading.Thread(target=kill_after_client, daemon=True).start()
    exit_status = process.wait()
    with contextlib.suppress(OSError):  # The client may have ended first.
        connection.send(bytes([exit_status % 256]))


def start_server(workspace):
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    listener.bind("\0mock_ssh")  # The name belongs to this network namespace.
    listener.listen()

    def accept_clients():
        while True:
            threading.Thread(target=serve_client, args=(listener.accept()[0], workspace), daemon=True).start()

    threading.Thread(target=accept_clients, daemon=True).start()


def run_client(flag_directory, host, command):
    client_host = os.environ["HISTORY_HOST"]
    flags = [f"down-{host}", f"cut-{client_host}-{host}", f"cut-{host}-{client_host}"]
    if any((flag_directory / flag).exists() for flag in flags):
        print(f"ssh: {host}: No route to host", file=sys.stderr)
        return 255
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    connection.connect("\0mock_ssh")
    socket.send_fds(connection, ["\0".join([client_host, host, command]).encode()], [0, 1, 2])
    return connection.recv(1)[0]


if __name__ == "__main__":
    sys.exit(run_client(Path(sys.argv[1]), *sys.argv[-2:]))
