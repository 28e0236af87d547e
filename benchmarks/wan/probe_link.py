"""Measures a link with TCP. usage: probe_link.py server|client HOST PORT

The server answers each b"?" with the number of bytes that it has received on all connections.
"""

import json
import socket
import socketserver
import statistics
import sys
import threading
import time

STREAM_COUNT = 4
WARM_UP_SECONDS = 8
MEASUREMENT_SECONDS = 20


class ProbeHandler(socketserver.BaseRequestHandler):
    received_sizes: dict[int, int] = {}

    def handle(self) -> None:
        self.received_sizes[id(self)] = 0
        while data := self.request.recv(1 << 16):
            self.received_sizes[id(self)] += len(data)
            if data == b"?":
                self.request.sendall(f"{sum(self.received_sizes.values())} {time.monotonic()}".encode())


def query_server(connection: socket.socket) -> tuple[float, int, float]:
    """Returns the round trip in ms, and the server's byte count and time."""
    start_time = time.monotonic()
    connection.sendall(b"?")
    size, server_time = connection.recv(100).split()
    return 1000 * (time.monotonic() - start_time), int(size), float(server_time)


def send_zeros(address: tuple[str, int]) -> None:
    with socket.create_connection(address) as connection:
        while True:
            connection.sendall(bytes(1 << 16))


def run_client(address: tuple[str, int]) -> dict[str, float]:
    start_time = time.monotonic()
    connection = socket.create_connection(address)
    query_server(connection)
    figures = {"connect and first reply (ms)": 1000 * (time.monotonic() - start_time)}
    figures["idle round trip (ms)"] = statistics.median(query_server(connection)[0] for _ in range(10))
    for _ in range(STREAM_COUNT):
        threading.Thread(target=send_zeros, args=(address,), daemon=True).start()
    time.sleep(WARM_UP_SECONDS)
    samples = [query_server(connection)]
    while samples[-1][2] < samples[0][2] + MEASUREMENT_SECONDS:
        samples.append(query_server(connection))
    figures["loaded round trip (ms)"] = statistics.median(sample[0] for sample in samples)
    figures["goodput (Mb/s)"] = 8e-6 * (samples[-1][1] - samples[0][1]) / (samples[-1][2] - samples[0][2])
    return figures


if __name__ == "__main__":
    role, host, port = sys.argv[1:]
    if role == "server":
        socketserver.ThreadingTCPServer((host, int(port)), ProbeHandler).serve_forever()
    else:
        print(json.dumps(run_client((host, int(port)))))
