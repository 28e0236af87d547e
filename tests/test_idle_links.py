"""Links that carry little: a relay that drops their connections, many sites, and too few descriptors."""

import contextlib
import selectors
import socket
import threading

from harness import wait_until
from launcher_support import finish_job, hold_unit, reserve_ports, wait_for_workers

GATEWAY_ADDRESS, RELAY_ADDRESS = "127.0.19.2", "127.0.19.3"


class Relay:
    """Forwards TCP connections from RELAY_ADDRESS to GATEWAY_ADDRESS, and can drop them without notice."""

    def __init__(self, port):
        self.port = port
        self.read_counts = {}  # By pair of sockets, in the order of their arrival.
        self.dropped_pairs = set()
        self._selector = selectors.DefaultSelector()
        self._selector.register(socket.create_server((RELAY_ADDRESS, port)), selectors.EVENT_READ)
        self._is_stopped = False
        self._thread = threading.Thread(target=self._forward_data)
        self._thread.start()

    def close(self):
        self._is_stopped = True
        self._thread.join()
        for key in list(self._selector.get_map().values()):
            key.fileobj.close()

    def _forward_data(self):
        while not self._is_stopped:
            for key, _ in self._selector.select(0.1):
                if key.data is None:
                    self._accept_connection(key.fileobj)
                elif key.data in self.read_counts:
                    self._copy_data(key.fileobj, key.data)

    def _accept_connection(self, listener):
        client = listener.accept()[0]
        try:
            pair = (client, socket.create_connection((GATEWAY_ADDRESS, self.port)))
        except OSError:
            client.close()
            return
        self.read_counts[pair] = 0
        for end in pair:
            self._selector.register(end, selectors.EVENT_READ, pair)

    def _copy_data(self, source, pair):
        with contextlib.suppress(OSError):
            if data := source.recv(65536):
                self.read_counts[pair] += 1
                if pair not in self.dropped_pairs:
                    pair[1 - pair.index(source)].sendall(data)
                return
        del self.read_counts[pair]
        for end in pair:
            self._selector.unregister(end)
            end.close()


def test_data_streams_that_a_relay_drops_are_replaced(workspace, compile_program):
    first_port = reserve_ports()
    home = {"name": "home", "workers": 0, "gateways": 1, "address": GATEWAY_ADDRESS, "first_port": first_port}
    sites = [
        home | {"public_addresses": [RELAY_ADDRESS]},
        {"name": "remote", "workers": 2, "gateways": 1, "dial_only": True},
    ]
    configuration = workspace.write_configuration(sites, reissue_timeout="3s")
    hold_path = hold_unit(workspace)
    with contextlib.closing(Relay(first_port)) as relay:
        job = workspace.start_job(
            compile_program("programs/scheduling_probe.c"), 4, 0, 1, configuration=configuration
        )
        job.wait_for_saved_count(3)

        def find_data_streams():
            """Only the priority stream has probes and reports, so it soon has by far the most reads."""
            counts = dict(relay.read_counts)
            *pairs, busiest_pair = sorted(counts, key=counts.get)
            return len(pairs) == 3 and counts[busiest_pair] > counts[pairs[-1]] + 10 and set(pairs)

        relay.dropped_pairs = wait_until(find_data_streams, description="four streams")
        finish_job(job, hold_path)


def test_sites_beyond_the_backbone_get_direct_links(workspace, compile_program):
    sites = [{"name": f"s{index}", "workers": 1, "gateways": 1} for index in range(12)]
    hold_path = hold_unit(workspace)
    configuration = workspace.write_configuration(sites)
    job = workspace.start_job(
        compile_program("programs/scheduling_probe.c"), 24, 0, 1, configuration=configuration
    )
    wait_for_workers(job, 12)
    job.wait_for_status(lambda status: [link["state"] for link in status["links"]] == ["up"] * 66)
    finish_job(job, hold_path)


def test_hard_descriptor_limit_below_the_worker_count_is_named(workspace, compile_program):
    script = 'ulimit -n 200 && exec metacomm run --workers 180 --output output -- "$0" 400 0 1'
    program = compile_program("programs/scheduling_probe.c")
    completed = workspace.run_command("sh", "-c", script, program, expected_status=2)
    assert "ulimit -Hn" in completed.stderr
