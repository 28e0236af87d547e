"""Three network namespaces joined by the packet-level link of wan/. Requires root."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from .job import Links, Options
from .record import BenchmarkError

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent.parent
ADDRESSES = {"x86": "198.18.0.1", "legacy": "198.18.0.2", "arm": "198.18.0.3"}


class PacketNetwork:
    """A context manager. Leaving it kills the processes in its namespaces, and removes them."""

    def __init__(self, links: Links, options: Options) -> None:
        self.prefix = f"suite{os.getpid()}"
        self._links = links
        self._options = options

    def __enter__(self) -> "PacketNetwork":
        if os.geteuid() != 0:
            raise BenchmarkError("the packet-level link requires root; use --emulate-links --peers none")
        links = self._links
        self.run_script(
            "up",
            *("--rate-mbit", links.megabits_per_second, "--delay-ms", links.delay_milliseconds),
            *("--queue-ms", links.queue_milliseconds, "--loss-percent", links.loss_percent),
            *("--congestion-control", links.congestion_control, "--seed", self._options.seed),
        )
        return self

    def __exit__(self, *_: object) -> None:
        while pids := [pid for site in ADDRESSES for pid in self._list_pids(site)]:
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            time.sleep(0.1)
        self.run_script("down")

    def run_script(self, *arguments: object) -> None:
        command = [BENCHMARK_DIRECTORY / "wan/three_sites.sh", *arguments, "--prefix", self.prefix]
        environment = os.environ | {"WAN_LINK": str(self._options.get_program("wan_link"))}
        subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL, env=environment)

    def get_command_prefix(self, site: str) -> list[str]:
        return ["ip", "netns", "exec", f"{self.prefix}-{site}"]

    def read_link_bytes(self) -> dict[tuple[str, str], int]:
        """Returns the delivered IP bytes by source and destination."""
        link_bytes = {}
        for site in ADDRESSES:
            output = subprocess.check_output(
                ["ip", "-n", f"{self.prefix}-{site}", "-json", "-statistics", "link"]
            )
            for device in json.loads(output):
                if device["ifname"].startswith("to-"):
                    link_bytes[device["ifname"].removeprefix("to-"), site] = device["stats64"]["rx"]["bytes"]
        return link_bytes

    def _list_pids(self, site: str) -> list[int]:
        return list(
            map(int, subprocess.check_output(["ip", "netns", "pids", f"{self.prefix}-{site}"]).split())
        )
