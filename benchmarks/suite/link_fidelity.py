"""Compares the link emulator with the packet-level link, using the same TCP probe on both."""

import contextlib
import json
import socket
import subprocess
import sys
import time
from collections.abc import Iterator

from .job import Links, Options
from .packet_network import ADDRESSES, BENCHMARK_DIRECTORY, PacketNetwork
from .record import Figure
from .run_directory import create_run_directory

PROBE_COMMAND = (sys.executable, str(BENCHMARK_DIRECTORY / "wan/probe_link.py"))


def probe_link(server_command: list[str], client_command: list[str]) -> dict[str, float]:
    with subprocess.Popen(server_command) as server:
        try:
            time.sleep(1)
            return dict(json.loads(subprocess.check_output(client_command, timeout=120)))
        finally:
            server.kill()


def find_free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        ports = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)
        ]
    return ports


def probe_emulator(links: Links, options: Options) -> dict[str, float]:
    listen_port, target_port = find_free_ports(2)
    route = {
        "listen": {"host": "127.0.0.1", "port": listen_port},
        "target": {"host": "127.0.0.1", "port": target_port},
    }
    link = {
        "dialing_site": "legacy",
        "listening_site": "x86",
        "bits_per_second": links.bytes_per_second * 8,
        "delay_seconds": links.delay_milliseconds / 1000,
        "queue_seconds": links.queue_milliseconds / 1000,
        "routes": [route],
    }
    with create_run_directory(options, "emulator") as directory:
        (directory / "testbed").mkdir()
        (directory / "testbed/links.json").write_text(json.dumps({"version": 1, "links": [link]}))
        with subprocess.Popen([options.get_program("metacomm"), "testbed", "emulate", directory]) as emulator:
            try:
                return probe_link(
                    [*PROBE_COMMAND, "server", "127.0.0.1", str(target_port)],
                    [*PROBE_COMMAND, "client", "127.0.0.1", str(listen_port)],
                )
            finally:
                emulator.terminate()


def run_link_fidelity(options: Options) -> Iterator[Figure]:
    """Goodput and round trips of the link emulator and of the packet-level link."""
    emulated = probe_emulator(Links(), options)
    with PacketNetwork(Links(), options) as network:
        packet_level = probe_link(
            [*network.get_command_prefix("x86"), *PROBE_COMMAND, "server", ADDRESSES["x86"], "9000"],
            [*network.get_command_prefix("legacy"), *PROBE_COMMAND, "client", ADDRESSES["x86"], "9000"],
        )
    for name, value in emulated.items():
        yield Figure(f"{name}, emulator", value)
        yield Figure(f"{name}, packet-level link", packet_level[name])
