"""Each scenario loads a testbed and returns its figures. Site 0 receives; site 1 is the busy one."""

import json
import signal
from collections.abc import Callable
from dataclasses import replace
from itertools import groupby, pairwise

from benchmarks.links.testbed import NAMESPACE_HOSTS, Arrival, Network, Testbed

Figures = dict[str, float]

# TCP over IPv4 with timestamps carries 1448 bytes in a packet of 1500.
TCP_EFFICIENCY = 1448 / 1500
MAX_SMALL_MESSAGE_SIZE = 1000
WARM_UP_SECONDS = 3
TO_SITE_0 = ["--bulk-site=0", "--message-site=0"]


def select_bulk(arrivals: list[Arrival], begin: float, end: float) -> list[Arrival]:
    return [entry for entry in arrivals if begin <= entry.time < end and entry.size > MAX_SMALL_MESSAGE_SIZE]


def compute_megabits_per_second(arrivals: list[Arrival], begin: float, end: float) -> float:
    """Takes each sender from its last arrival before `begin`, so that the message size causes no error."""
    rate = 0.0
    by_sender = sorted(select_bulk(arrivals, 0, end), key=lambda entry: (entry.site, entry.gateway))
    for _, group in groupby(by_sender, key=lambda entry: (entry.site, entry.gateway)):
        entries = list(group)
        start_time = max((entry.time for entry in entries if begin - 3 < entry.time < begin), default=begin)
        size = sum(entry.size for entry in entries if entry.time >= begin)
        # A sender that stopped early is averaged over the whole interval.
        message_interval = (entries[-1].time - entries[0].time) / len(entries)
        end_time = entries[-1].time if entries[-1].time > end - max(1, 2 * message_interval) else end
        rate += size * 8e-6 / (end_time - start_time) if size > 0 else 0
    return rate


def summarize(testbed: Testbed, begin: float, end: float, prefix: str = "") -> Figures:
    testbed.wait_until_time(end + 0.2)
    arrivals = testbed.read_arrivals(0)
    rate = compute_megabits_per_second(arrivals, begin, end)
    figures = {"Mb/s": rate}
    if testbed.network.emulator != "none":
        figures["% of one link"] = 100 * rate / (testbed.network.megabits_per_second * TCP_EFFICIENCY)
    delays = sorted(
        entry.delay
        for entry in arrivals
        if begin <= entry.time < end and entry.size <= MAX_SMALL_MESSAGE_SIZE
    )
    idle_delay = 0 if testbed.network.emulator == "none" else testbed.network.delay_seconds
    for percentile in (50, 99) if delays else ():
        figures[f"p{percentile} extra ms"] = 1000 * (delays[len(delays) * percentile // 100] - idle_delay)
    return {prefix + name: value for name, value in figures.items()}


def measure_steady_load(
    options_by_site: dict[int, list[str]], seconds: float = 30
) -> Callable[[Testbed], Figures]:
    def measure(testbed: Testbed) -> Figures:
        testbed.start_gateways(options_by_site)
        figures = summarize(testbed, WARM_UP_SECONDS, WARM_UP_SECONDS + seconds)
        # The time lost to connecting and ramping up.
        megabits = (
            sum(entry.size for entry in select_bulk(testbed.read_arrivals(0), 0, WARM_UP_SECONDS)) * 8e-6
        )
        return figures | {"start-up s": WARM_UP_SECONDS - megabits / max(figures["Mb/s"], 1e-9)}

    return measure


def measure_competition(testbed: Testbed) -> Figures:
    """A cubic flow shares the link from second 5 to second 45."""
    testbed.start_process(0, ["iperf3", "--server", "--one-off", "--bind", NAMESPACE_HOSTS[0]], "server")
    testbed.start_gateways({1: TO_SITE_0})
    testbed.wait_until_time(5)
    command = ["iperf3", "--client", NAMESPACE_HOSTS[0], "--time=40", "--congestion=cubic", "--json"]
    testbed.start_process(1, command, "client").wait()
    competitor = json.loads((testbed.directory / "client.out").read_text())["end"]["sum_received"]
    figures = {"competitor Mb/s": competitor["bits_per_second"] / 1e6}
    return summarize(testbed, 5, 45) | figures | summarize(testbed, 68, 78, "afterwards: ")


def measure_link_change(*options: str) -> Callable[[Testbed], Figures]:
    def measure(testbed: Testbed) -> Figures:
        testbed.start_gateways({1: TO_SITE_0})
        testbed.wait_until_time(5)
        testbed.change_links("shape", 1, *options)
        figures = summarize(testbed, 15, 35, "changed: ")
        testbed.change_links("shape", 1)
        return figures | summarize(testbed, 40, 50, "restored: ")

    return measure


def measure_cut(*options: str) -> Callable[[Testbed], Figures]:
    def measure(testbed: Testbed) -> Figures:
        testbed.start_gateways({1: TO_SITE_0})
        testbed.wait_until_time(4)
        testbed.change_links("cut", 1, *options)
        figures = summarize(testbed, 7, 19, "cut: ")
        heal_time = testbed.get_time()
        testbed.change_links("heal", 1, *options)
        figures |= summarize(testbed, 23, 31, "healed: ")
        first_time = select_bulk(testbed.read_arrivals(0), heal_time, 31)[0].time
        return figures | {"heal to first bulk message s": first_time - heal_time}

    return measure


def measure_gateway_fault(site: int, number: signal.Signals) -> Callable[[Testbed], Figures]:
    def measure(testbed: Testbed) -> Figures:
        testbed.start_gateways({1: TO_SITE_0})
        testbed.wait_until_time(5)
        testbed.signal_gateway(site, 0, number)
        figures = summarize(testbed, 5, 12, "fault: ")
        if number == signal.SIGKILL:
            testbed.start_gateway(site, 0)
        else:
            testbed.signal_gateway(site, 0, signal.SIGCONT)
        figures |= summarize(testbed, 13, 23, "back: ")
        times = [entry.time for entry in select_bulk(testbed.read_arrivals(0), 4, 23)]
        return figures | {"longest gap s": max(later - earlier for earlier, later in pairwise(times))}

    return measure


PROXY = Network()
PACKET = Network(emulator="packet")
UNSHAPED = Network(emulator="none")
ONE_BUSY_SITE = measure_steady_load({1: TO_SITE_0})
# The queue covers the time that the sender's thread takes to refill it.
FULL_SPEED = measure_steady_load({1: [*TO_SITE_0, "--queue-size=8000000"]}, 5)
BOTH_DIRECTIONS = measure_steady_load({1: TO_SITE_0, 0: ["--bulk-site=1"]})

SCENARIOS: dict[str, tuple[Network, Callable[[Testbed], Figures]]] = {
    "proxy": (PROXY, ONE_BUSY_SITE),
    "packet": (PACKET, ONE_BUSY_SITE),
    "proxy-duplex": (PROXY, BOTH_DIRECTIONS),
    "packet-duplex": (PACKET, BOTH_DIRECTIONS),
    "packet-4-gateways": (replace(PACKET, gateway_count=4), ONE_BUSY_SITE),
    "packet-2mbit": (replace(PACKET, megabits_per_second=2), ONE_BUSY_SITE),
    "packet-200mbit": (replace(PACKET, megabits_per_second=200), ONE_BUSY_SITE),
    "packet-5ms": (replace(PACKET, delay_seconds=0.005), ONE_BUSY_SITE),
    "loss-0.1": (replace(PACKET, loss_percent=0.1), ONE_BUSY_SITE),
    "loss-1": (replace(PACKET, loss_percent=1), ONE_BUSY_SITE),
    "loss-1-cubic": (replace(PACKET, loss_percent=1, is_bbr_allowed=False), ONE_BUSY_SITE),
    "competition": (PACKET, measure_competition),
    "delay-tenfold": (PROXY, measure_link_change("--delay=800ms")),
    "bandwidth-tenth": (PROXY, measure_link_change("--bandwidth=2Mbit/s")),
    "proxy-cut": (PROXY, measure_cut()),
    "proxy-one-way-cut": (PROXY, measure_cut("--direction=inbound")),
    "packet-cut": (PACKET, measure_cut()),
    "detour": (replace(PROXY, site_count=3), measure_cut("--peer=site0")),
    "sender-killed": (PACKET, measure_gateway_fault(1, signal.SIGKILL)),
    "receiver-killed": (PACKET, measure_gateway_fault(0, signal.SIGKILL)),
    "receiver-paused": (PACKET, measure_gateway_fault(0, signal.SIGSTOP)),
    "spare-idle": (replace(PACKET, site_count=3), ONE_BUSY_SITE),
    "spare-half": (
        replace(PACKET, site_count=3),
        measure_steady_load({1: TO_SITE_0, 2: [*TO_SITE_0, "--bulk-rate=5Mbit/s"]}),
    ),
    "spare-none": (replace(PACKET, site_count=3), measure_steady_load({1: TO_SITE_0, 2: TO_SITE_0})),
    "8-sites-one-busy": (replace(PROXY, site_count=8), ONE_BUSY_SITE),
    "8-sites-all-busy": (
        replace(PROXY, site_count=8),
        measure_steady_load(dict.fromkeys(range(1, 8), TO_SITE_0)),
    ),
    "unshaped-1-gateway": (replace(UNSHAPED, gateway_count=1), FULL_SPEED),
    "unshaped-2-gateways": (UNSHAPED, FULL_SPEED),
}
