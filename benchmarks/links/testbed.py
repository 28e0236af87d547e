"""Gateways under load, joined by one of the two link emulators or by plain loopback."""

import json
import os
import random
import signal
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

THREE_SITES_SCRIPT = Path(__file__).parent.parent / "wan" / "three_sites.sh"
NAMESPACE_SITES = ("x86", "legacy", "arm")
NAMESPACE_HOSTS = ("198.18.0.1", "198.18.0.2", "198.18.0.3")


@dataclass(frozen=True)
class Network:
    emulator: str = "proxy"  # proxy (TCP level), packet (needs root) or none
    site_count: int = 2
    gateway_count: int = 2
    megabits_per_second: float = 20
    delay_seconds: float = 0.08
    loss_percent: float = 0
    is_bbr_allowed: bool = True


@dataclass(frozen=True)
class Arrival:
    time: float  # Seconds since the start of the gateways.
    site: int
    gateway: int
    size: int
    delay: float


class Testbed:
    """Everything that it starts ends with `stack`."""

    def __init__(self, stack: ExitStack, binaries: Path, directory: Path, network: Network) -> None:
        self.stack, self.binaries, self.directory, self.network = stack, binaries, directory, network
        self.prefix = f"links{os.getpid()}x{directory.name[-8:]}"
        self.gateways: dict[tuple[int, int], subprocess.Popen[bytes]] = {}
        self.gateway_options: dict[int, list[str]] = {}
        self.start_count = 0
        hosts = NAMESPACE_HOSTS[: network.site_count]
        if network.emulator != "packet":
            hosts = ("127.0.0.1",) * network.site_count
        command = [f"{binaries}/link_load", "prepare", str(directory), "--hosts", *hosts]
        # Below the range of ephemeral ports.
        command += [f"--gateways={network.gateway_count}", f"--first-port={random.randrange(100, 320) * 100}"]
        if network.emulator == "proxy":
            command += [
                f"--bandwidth={network.megabits_per_second}Mbit/s",
                f"--delay={network.delay_seconds}s",
            ]
        subprocess.run(command, check=True)
        if network.emulator == "proxy":
            self.start_process(0, [f"{binaries}/metacomm", "testbed", "emulate", str(directory)], "emulator")
            time.sleep(0.3)
        elif network.emulator == "packet":
            self.run_three_sites(
                "up",
                *("--rate-mbit", str(network.megabits_per_second)),
                *("--delay-ms", str(network.delay_seconds * 1000)),
                *("--loss-percent", str(network.loss_percent)),
                *("--seed", str(random.randrange(1_000_000))),
            )
            stack.callback(self.run_three_sites, "down")
        self.start_time = time.monotonic()

    def run_three_sites(self, *arguments: str) -> None:
        subprocess.run(
            [str(THREE_SITES_SCRIPT), *arguments, "--prefix", self.prefix],
            env=os.environ | {"WAN_LINK": f"{self.binaries}/wan_link"},
            stdout=subprocess.DEVNULL,
            check=True,
        )

    def start_process(
        self, site: int, command: list[str], name: str, variables: dict[str, str] | None = None
    ) -> subprocess.Popen[bytes]:
        """Appends the standard output to NAME.out and the standard error to NAME.log."""
        if self.network.emulator == "packet":
            command = ["ip", "netns", "exec", f"{self.prefix}-{NAMESPACE_SITES[site]}", *command]
        with (
            open(self.directory / f"{name}.out", "ab") as output,
            open(self.directory / f"{name}.log", "ab") as log,
        ):
            # A session of its own gives the process its own share of a busy machine.
            process = subprocess.Popen(
                command, env=os.environ | (variables or {}), stdout=output, stderr=log, start_new_session=True
            )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def start_gateway(self, site: int, index: int) -> None:
        self.start_count += 1
        variables = {
            "METACOMM_JOB_DIRECTORY": str(self.directory),
            "METACOMM_SITE": f"site{site}",
            "METACOMM_INDEX": str(index),
            "METACOMM_INCARNATION": str(time.time_ns() // 1000 + self.start_count),
            "METACOMM_BBR": str(int(self.network.is_bbr_allowed)),
        }
        command = [f"{self.binaries}/link_load", "run", *self.gateway_options.get(site, [])]
        self.gateways[site, index] = self.start_process(site, command, f"gateway{site}-{index}", variables)

    def start_gateways(self, options_by_site: dict[int, list[str]]) -> None:
        self.gateway_options = options_by_site
        self.start_time = time.monotonic()
        for site in range(self.network.site_count):
            for index in range(self.network.gateway_count):
                self.start_gateway(site, index)

    def signal_gateway(self, site: int, index: int, number: signal.Signals) -> None:
        self.gateways[site, index].send_signal(number)
        if number == signal.SIGKILL:
            self.gateways.pop((site, index)).wait()

    def change_links(self, action: str, site: int, *options: str) -> None:
        """The packet emulator has only the actions cut and heal, without options."""
        if self.network.emulator == "packet":
            self.run_three_sites(action, NAMESPACE_SITES[site])
            return
        command = [f"{self.binaries}/metacomm", "testbed", action, str(self.directory), f"site{site}"]
        subprocess.run([*command, *options], check=True)

    def get_time(self) -> float:
        return time.monotonic() - self.start_time

    def wait_until_time(self, seconds: float) -> None:
        """Raises if a gateway has exited by then, which it does on wrong data."""
        time.sleep(max(0, seconds - self.get_time()))
        for (site, index), process in self.gateways.items():
            if process.poll() is not None:
                raise RuntimeError((self.directory / f"gateway{site}-{index}.log").read_text())

    def read_arrivals(self, site: int) -> list[Arrival]:
        """What the gateways of `site` have received, in order of time."""
        arrivals = [
            Arrival(arrival_time - self.start_time, *fields)
            for path in self.directory.glob(f"gateway{site}-*.out")
            for line in path.read_text().split("\n")[:-1]
            for arrival_time, *fields in json.loads(line)["arrivals"]
        ]
        return sorted(arrivals, key=lambda arrival: arrival.time)
