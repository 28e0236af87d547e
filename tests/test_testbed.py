"""The link emulator and the fault injector, with plain sockets and processes instead of a job."""

import json
import random
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
from harness import DEFAULT_TIMEOUT, wait_until

DELAY = 0.05
BITS_PER_SECOND = 40e6


class EmulatedLink:
    """An emulator whose one link leads from site "near" to a listening socket at site "far"."""

    def __init__(self, workspace):
        self.workspace = workspace
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.settimeout(DEFAULT_TIMEOUT)
        self.port_reservation = socket.socket()
        self.port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.port_reservation.bind(("127.0.0.1", 0))
        route = {
            name: {"host": "127.0.0.1", "port": endpoint.getsockname()[1]}
            for name, endpoint in [("listen", self.port_reservation), ("target", self.listener)]
        }
        link = {"dialing_site": "near", "listening_site": "far", "routes": [route]}
        link |= {"bits_per_second": BITS_PER_SECOND, "delay_seconds": DELAY, "queue_seconds": 0.1}
        workspace.write_file("output/testbed/links.json", json.dumps({"version": 1, "links": [link]}))
        self.process = workspace.start_command("metacomm", "testbed", "emulate", "output")
        wait_until((workspace.directory / "output/testbed/control.sock").exists)

    def run_command(self, action, *arguments, **options):
        return self.workspace.run_metacomm("testbed", action, "output", *arguments, **options)

    def get_status(self):
        return json.loads(self.run_command("status").stdout)["links"]

    def dial(self):
        return socket.create_connection(self.port_reservation.getsockname(), DEFAULT_TIMEOUT)

    def connect_pair(self):
        client, server = self.dial(), self.listener.accept()[0]
        server.settimeout(DEFAULT_TIMEOUT)
        return client, server


@pytest.fixture
def link(workspace):
    return EmulatedLink(workspace)


def receive_all(connection):
    return connection.makefile("rb").read()


def send_and_close(connection, data):
    connection.sendall(data)
    connection.shutdown(socket.SHUT_WR)


def assert_silent(connection):
    connection.settimeout(6 * DELAY)
    with pytest.raises(TimeoutError):
        connection.recv(1)
    connection.settimeout(DEFAULT_TIMEOUT)


def test_connections_share_the_bandwidth_and_keep_their_bytes(link):
    pairs = [link.connect_pair() for _ in range(3)]
    payloads = [random.Random(seed).randbytes(1_500_000) for seed in range(3)]
    start_time = time.monotonic()
    with ThreadPoolExecutor(6) as pool:
        for (client, _), payload in zip(pairs, payloads, strict=True):
            pool.submit(send_and_close, client, payload)
        assert list(pool.map(receive_all, [server for _, server in pairs])) == payloads
    assert time.monotonic() - start_time >= 4_500_000 * 8 / BITS_PER_SECOND
    assert link.get_status()[0]["payload_bytes"] == 4_500_000
    for _, server in pairs:
        server.close()
    wait_until(lambda: link.get_status()[0]["connection_count"] == 0)


def test_setup_data_and_close_are_delayed(link):
    start_time = time.monotonic()
    client, server = link.connect_pair()
    assert time.monotonic() - start_time >= 3 * DELAY
    link.run_command("shape", "far", "--delay", "200ms")
    start_time = time.monotonic()
    client.sendall(b"x")
    assert server.recv(1) == b"x"
    server.close()
    assert client.recv(1) == b""
    assert time.monotonic() - start_time >= 0.4


def test_stalled_receiver_blocks_only_its_own_sender(link):
    stalled_client, _stalled_server = link.connect_pair()
    stalled_client.settimeout(1)
    with pytest.raises(TimeoutError):
        for _ in range(1000):
            stalled_client.sendall(bytes(65536))
    client, server = link.connect_pair()
    send_and_close(client, b"data")
    assert receive_all(server) == b"data"


def test_cut_is_silent_until_both_sites_heal(link):
    client, server = link.connect_pair()
    link.run_command("cut", "near")
    link.run_command("cut", "far")
    send_and_close(client, b"held")
    link.dial().close()
    link.run_command("heal", "near")
    assert_silent(server)
    wait_until(lambda: link.get_status()[0]["connection_count"] == 1)
    link.run_command("heal", "far")
    assert receive_all(server) == b"held"


def test_one_way_cut_keeps_the_other_direction(link):
    client, server = link.connect_pair()
    link.run_command("cut", "far", "--direction", "inbound")
    client.sendall(b"a")
    server.sendall(b"b")
    assert client.recv(1) == b"b"
    assert_silent(server)


def test_resets_reach_both_ends(link):
    for connection in link.connect_pair():
        link.run_command("reset", "near")
        with pytest.raises(ConnectionResetError):
            connection.recv(1)
    client, server = link.connect_pair()
    server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    server.close()
    with pytest.raises(ConnectionResetError):
        client.recv(1)


def test_refused_connection_is_reset(link):
    link.listener.shutdown(socket.SHUT_RDWR)
    with pytest.raises(ConnectionResetError):
        link.dial().recv(1)


def test_invalid_commands_are_explained(link, workspace):
    assert "has no emulated link" in link.run_command("cut", "unknown", expected_status=2).stderr
    assert (
        "no emulated links" in workspace.run_metacomm("testbed", "cut", ".", "far", expected_status=2).stderr
    )
    link.process.terminate()
    assert link.process.wait(DEFAULT_TIMEOUT) == 0
    assert "not running" in link.run_command("cut", "far", expected_status=1).stderr


def test_schedule_signals_only_processes_of_the_job(link, workspace):
    processes = [
        workspace.start_command("sleep", "1000", environment={"METACOMM_INCARNATION": str(incarnation)})
        for incarnation in (1, 2, 999)  # The last process has reused the pid of incarnation 3.
    ]
    entries = [
        {"role": role, "site": "far", "pid": process.pid, "incarnation": index + 1, "rank": index}
        for index, (role, process) in enumerate(zip(["master", "worker", "worker"], processes, strict=True))
    ]
    entries = [entry | {"index": None} for entry in entries] + [{"role": "gateway", "rank": None, "index": 0}]
    workspace.write_file("output/processes.json", json.dumps({"processes": entries}))
    schedule = """fault = [
        { at = "0s", action = "pause", role = "master" },
        { at = "0s", action = "cut", site = "far", duration = "1h" },
        { at = "50%", action = "kill", role = "worker", count = "all" },
    ]"""
    injector = workspace.start_command(
        "metacomm", "testbed", "faults", "output", workspace.write_file("faults.toml", schedule)
    )
    master = psutil.Process(processes[0].pid)
    wait_until(lambda: master.status() == psutil.STATUS_STOPPED and link.get_status()[0]["is_cut"])
    assert processes[1].poll() is None
    workspace.write_file("output/master_status.json", json.dumps({"unit_count": 10, "saved_count": 5}))
    assert processes[1].wait(DEFAULT_TIMEOUT) == -9

    injector.terminate()
    assert injector.wait(DEFAULT_TIMEOUT) == 0
    assert master.status() != psutil.STATUS_STOPPED
    assert not link.get_status()[0]["is_cut"]
    assert processes[2].poll() is None
    events = (workspace.directory / "output/testbed/events.jsonl").read_text().splitlines()
    assert [json.loads(line)["action"] for line in events] == ["pause", "cut", "kill", "heal", "resume"]
