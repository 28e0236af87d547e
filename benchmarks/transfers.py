"""Measures how shared inputs, results and checkpoints use a site's network and a fast link. It needs root.

Each host is a network namespace with its own directory. Every result is checked.
"""

import argparse
import csv
import json
import os
import shlex
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from .checkpoints.__main__ import STEP_COUNT, measure_losses

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent
HOME_ADDRESS, REMOTE_ADDRESS = "198.18.0.1", "198.18.0.2"
SSH_SCRIPT = """#!/bin/sh
for word; do host=$command; command=$word; done
mkdir -p "$(dirname "$0")/$host" && cd "$(dirname "$0")/$host" &&
  exec nsenter "--net=/run/netns/$host" sh -c "$command"
"""


def run_shell(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def create_hosts(count: int, megabits: int) -> list[str]:
    """Joins hosts by a switch. Each sends at most `megabits` per second."""
    run_shell(
        f"ip link add switch type bridge && ip address add {HOME_ADDRESS}/16 dev switch && "
        "ip link set switch up"
    )
    hosts = [f"198.18.1.{index + 1}" for index in range(count)]
    for index, host in enumerate(hosts):
        run_shell(
            f"ip netns add {host} && ip link add port{index} type veth peer name site netns {host} && "
            f"ip link set port{index} master switch up && ip -n {host} address add {host}/16 dev site && "
            f"ip -n {host} link set site up && ip -n {host} link set lo up && "
            f"tc -n {host} qdisc add dev site root tbf rate {megabits}mbit burst 256kb latency 200ms"
        )
    Path("ssh").write_text(SSH_SCRIPT)
    Path("ssh").chmod(0o755)
    return hosts


def create_link(megabits: int) -> None:
    """Joins the namespace `remote` to this one, with 80 ms each way and TCP buffers for that."""
    run_shell(
        f"cc -O2 {BENCHMARK_DIRECTORY}/wan/wan_link.c -o wan_link && "
        "ip netns attach home $$ && ip netns add remote"
    )
    for name, address, peer in [
        ("home", HOME_ADDRESS, REMOTE_ADDRESS),
        ("remote", REMOTE_ADDRESS, HOME_ADDRESS),
    ]:
        run_shell(
            f"ip -n {name} link set lo up && ip -n {name} tuntap add dev wan mode tun && "
            f"ip -n {name} link set wan mtu 65000 txqueuelen 10000 up && "
            f"ip -n {name} address add {address} peer {peer} dev wan && nsenter --net=/run/netns/{name} "
            "sysctl -q net.ipv4.tcp_wmem='4096 16384 134217728' net.ipv4.tcp_rmem='4096 131072 134217728'"
        )
    command = f"./wan_link --delay-ms 80 --rate-mbit {megabits} --queue-ms 100 home:wan remote:wan"
    link = subprocess.Popen(command.split(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert link.stdout is not None
    link.stdout.readline()


def read_interface_size(name: str, is_sent: bool) -> int:
    line = next(line for line in Path("/proc/net/dev").read_text().splitlines() if f" {name}:" in f" {line}")
    return int(line.split(":")[1].split()[8 if is_sent else 0])


def measure_steady_rate(run: Callable[[], object], is_sent: bool) -> float:
    """Returns the link's Mb/s between 30% and 90% of the bytes that it carries during `run`."""
    samples: list[tuple[float, int]] = []
    is_done = threading.Event()

    def take_samples() -> None:
        while not is_done.wait(0.05):
            samples.append((time.monotonic(), read_interface_size("wan", is_sent)))

    initial_size = read_interface_size("wan", is_sent)
    threading.Thread(target=take_samples, daemon=True).start()
    run()
    is_done.set()
    total_size = samples[-1][1] - initial_size
    first, last = (
        next(sample for sample in samples if sample[1] - initial_size >= share * total_size)
        for share in (0.3, 0.9)
    )
    return (last[1] - first[1]) * 8e-6 / (last[0] - first[0])


def write_configuration(sites: Sequence[dict[str, object]], **settings: object) -> None:
    lines = [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
    for site in sites:
        lines += ["[[site]]", *(f"{key} = {json.dumps(value)}" for key, value in site.items())]
    Path("sites.toml").write_text("\n".join(lines) + "\n")


def configure_hosts(hosts: list[str], site_keys: dict[str, object], **settings: object) -> None:
    site = {"name": "far", "launcher": "ssh", "ssh_command": [str(Path("ssh").resolve())], "hosts": hosts}
    write_configuration(
        [{"name": "home", "workers": 0, "address": HOME_ADDRESS}, site | site_keys], **settings
    )


def configure_link(worker_count: int) -> None:
    prefix = ["nsenter", "--net=/run/netns/remote"]
    remote = {"name": "far", "workers": worker_count, "address": REMOTE_ADDRESS, "command_prefix": prefix}
    write_configuration([{"name": "home", "workers": 0, "address": HOME_ADDRESS}, remote])


def run_table(row_count: int, options: str, script: str) -> list[dict[str, str]]:
    run_shell(f"(echo row; seq {row_count}) > rows.csv")
    run_shell(
        f"metacomm run --quiet --config sites.toml --output output --table rows.csv {options} "
        f"-- sh -c {shlex.quote(script)} {{row}} 2> run.log"
    )
    return list(
        csv.DictReader(
            run_shell("metacomm export output --fields stdout 2>> run.log").splitlines(keepends=True)
        )
    )


def write_model(file_count: int, file_size: int) -> None:
    for index in range(file_count):
        path = Path(f"model/{index // 1000:03}/{index:06}")
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            for offset in range(0, file_size, 1 << 24):
                file.write(os.urandom(min(1 << 24, file_size - offset)))


def measure_member_starts(row_count: int, pause_seconds: int = 0) -> list[float]:
    """Returns the seconds until each member has started with the directory `model`."""
    command = "find model -type f | LC_ALL=C sort | xargs cat | cksum"
    checksum = run_shell(command).split()
    start_time = time.time()
    rows = run_table(row_count, "--shared-input model", f"date +%s.%N; sleep {pause_seconds}; {command}")
    assert [row["stdout"].split()[1:] for row in rows] == [checksum] * row_count
    return sorted(float(row["stdout"].split()[0]) - start_time for row in rows)


def report_hosts(file_count: int, file_size: int, workers_per_host: int) -> str:
    """24 hosts with interfaces of 200 Mb/s."""
    hosts = create_hosts(24, 200)
    configure_hosts(hosts, {"workers": workers_per_host * len(hosts)})
    write_model(file_count, file_size)
    starts = measure_member_starts(workers_per_host * len(hosts), 5)
    size = file_count * file_size
    copy_counts = [read_interface_size(f"port{index}", False) / size for index in range(len(hosts))]
    return (
        f"half of the members start after {statistics.median(starts):.1f} s, "
        f"and the last after {starts[-1]:.1f} s; "
        f"one copy takes {size / 25e6:.1f} s; the busiest host sends {max(copy_counts):.1f} copies"
    )


def report_small_files(file_count: int) -> str:
    """Files of 2 kB, on a link of 20 Mb/s."""
    create_link(20)
    configure_link(2)
    write_model(file_count, 2000)
    start = measure_member_starts(1)[0]
    link_seconds = read_interface_size("wan", True) / 2.5e6
    return f"the member starts after {start:.1f} s; the link's bytes take {link_seconds:.1f} s"


def report_link(is_input: bool) -> str:
    """1 GB of random bytes on a link of 1 Gb/s, beside one stream of iperf3."""
    create_link(1000)
    configure_link(8)
    write_model(*((1, 1_000_000_000) if is_input else (250, 4_000_000)))

    def run_iperf() -> None:
        run_shell(
            f"iperf3 -s -1 -B {HOME_ADDRESS} & sleep 0.5; nsenter --net=/run/netns/remote "
            f"iperf3 -c {HOME_ADDRESS} -C cubic -l 1M -n 1000M {'-R' if is_input else ''}; wait"
        )

    def run_members() -> None:
        run_table(
            250, "--output-file grid=grid", f"cp {Path.cwd()}/model/000/$(printf %06d $(($0 - 1))) grid"
        )

    peer_rate = measure_steady_rate(run_iperf, is_input)
    rate = measure_steady_rate((lambda: measure_member_starts(1)) if is_input else run_members, is_input)
    if not is_input:
        run_shell("metacomm extract output --output files 2>> run.log")
        checksums = "find {} -type f -size +1M | xargs cksum | cut -d' ' -f1 | sort"
        assert run_shell(checksums.format("files")) == run_shell(checksums.format("model"))
    return f"{rate:.0f} Mb/s, {rate / peer_rate:.0%} of iperf3's {peer_rate:.0f} Mb/s"


def report_checkpoints(host_count: int, worker_count: int, size: int, has_store: bool) -> str:
    """Members of 60 s with an interval of 10 s, on 10 Gb/s. All workers are killed after 35 s."""
    hosts = create_hosts(host_count, 10_000)
    site: dict[str, object] = {"workers": worker_count} | (
        {"store_directory": str(Path("store").resolve())} if has_store else {}
    )
    # As at a large site, the gateways have room for only a few of the checkpoints.
    configure_hosts(hosts, site, checkpoint_interval="10s", spool_size=f"{max(size * 26, 1 << 30)}B")
    run_shell(f"mpicc.metacomm -O2 {BENCHMARK_DIRECTORY}/checkpoints/stepped_model.c -o model")
    program = f"{Path.cwd()}/model {worker_count} 60 60 {size} {Path.cwd()}/trace"
    command = f"metacomm run --quiet --config sites.toml --output output -- {program}"
    job = subprocess.Popen(command.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while not Path("trace").exists() and job.poll() is None:
        time.sleep(0.1)
    time.sleep(35)
    for process in json.loads(run_shell("metacomm status output --json || true"))["processes"]:
        if process["role"] == "worker":
            os.kill(process["pid"], signal.SIGKILL)
    assert job.wait() == 0
    rows = csv.DictReader(run_shell("metacomm export output --provenance 2>> run.log").splitlines())
    continued_count = sum(row["restart_count"] != "0" for row in rows)
    losses = measure_losses(Path(), 60 / STEP_COUNT)
    return (
        f"{continued_count} of {worker_count} members continue; the kill costs "
        f"{statistics.mean(losses):.1f} s on average, and at most {max(losses):.1f} s"
    )


SCENARIOS: dict[str, Callable[[], str]] = {
    "shared-file": lambda: report_hosts(1, 50_000_000, 1),
    "shared-input": lambda: report_hosts(135, 60_000, 4),
    "small-files": lambda: report_small_files(10_000),
    "small-files-99000": lambda: report_small_files(99_000),
    "link-inputs": lambda: report_link(True),
    "link-results": lambda: report_link(False),
    "checkpoints-neighbors": lambda: report_checkpoints(12, 24, 100_000_000, False),
    "checkpoints-store": lambda: report_checkpoints(12, 24, 100_000_000, True),
    "checkpoints-1gb": lambda: report_checkpoints(2, 2, 1_000_000_000, True),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument(
        "--prefix", type=Path, action="append", help="an installation; several are run alternately"
    )
    parser.add_argument("--repeat", type=int, default=1)
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.in_namespace:
        run_shell("ip link set lo up && mount -t tmpfs none /run && mkdir /run/netns")
        try:
            print(SCENARIOS[options.scenarios[0]]())
        except subprocess.CalledProcessError:
            run_shell("tail run.log >&2 || true")
            raise
        return
    for name in options.scenarios:
        for prefix in (options.prefix or [Path("build/stage")]) * options.repeat:
            print(f"{name}, {prefix}: ", end="", flush=True)
            variables = {
                "PATH": f"{prefix.resolve()}/bin:{os.environ['PATH']}",
                "PYTHONPATH": str(BENCHMARK_DIRECTORY.parent),
            }
            # The shell reaps orphans, and its exit ends every process of the scenario.
            command = [
                "unshare",
                "--net",
                "--pid",
                "--fork",
                "--mount-proc",
                "--kill-child",
                "bash",
                "-c",
                '"$@"; exit',
                "bash",
            ]
            command += [sys.executable, "-m", "benchmarks.transfers", "--in-namespace", name]
            with tempfile.TemporaryDirectory() as directory:
                subprocess.run(command, cwd=directory, env=os.environ | variables, check=True)


if __name__ == "__main__":
    main()
