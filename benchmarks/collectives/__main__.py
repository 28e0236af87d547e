"""Times Bcast, Allreduce and Gather with 48 ranks on the lab's links, beside Open MPI. Requires root."""

import argparse
import json
import os
import shlex
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from ..suite.job import Job, Links, Options, Site, Workload
from ..suite.metacomm_runner import format_configuration
from ..suite.packet_network import ADDRESSES, PacketNetwork
from ..suite.peer_runner import PEER_DIRECTORY

SOURCE_PATH = Path(__file__).with_name("collective_times.c")
CASES = [
    ("bcast", 8),
    ("bcast", 1 << 20),
    ("allreduce", 8),
    ("allreduce", 256 << 10),
    ("gather", 8),
    ("gather", 20_000),
]
OPEN_MPI_PARAMETERS = {
    "plm_rsh_agent": PEER_DIRECTORY / "enter_site.sh",
    "plm_rsh_no_tree_spawn": 1,
    "routed": "direct",
    "pml": "ob1",
    "btl": "self,tcp",
    "btl_tcp_if_include": "site",
    "oob_tcp_if_include": "site",
    "mpi_yield_when_idle": 1,
}
# A rendezvous costs a round trip of the link.
NO_RENDEZVOUS = {f"btl_tcp_{name}": 2 << 20 for name in ("eager_limit", "rndv_eager_limit", "max_send_size")}
OPEN_MPI_VARIANTS: dict[str, dict[str, int]] = {
    "open_mpi": {},
    # Each site is one host here, so Open MPI's node-aware algorithms become site-aware.
    "open_mpi_han": NO_RENDEZVOUS | {"coll_han_priority": 100, "coll_han_bcast_segsize": 2 << 20},
    "open_mpi_linear": NO_RENDEZVOUS | {"coll_basic_priority": 100, "coll_basic_crossover": 100},
}


def compute_limit(links: Links, sites: tuple[Site, ...], operation: str, size: int) -> float:
    """One link delay, plus the time of the bytes that must cross one link without a detour."""
    link_size = size * max(site.worker_count for site in sites[1:]) if operation == "gather" else size
    return links.delay_milliseconds / 1000 + link_size / links.bytes_per_second


def build_command(
    name: str, sites: tuple[Site, ...], options: Options, network: PacketNetwork, directory: Path
) -> list[object]:
    if name == "metacomm":
        configuration = directory / "sites.toml"
        configuration.write_text(format_configuration(Job(Workload("", 0), sites), network))
        output = tempfile.mkdtemp(dir=directory)
        launcher = [
            options.get_program("metacomm"),
            "run",
            "--config",
            configuration,
            "--output",
            output,
            "--",
        ]
        return [*launcher, directory / "metacomm"]
    hosts = ",".join(f"{site.name}:{site.worker_count + (site is sites[0])}" for site in sites)
    command: list[object] = ["mpirun.openmpi", "--allow-run-as-root", "--bind-to", "none", "--host", hosts]
    for parameter, value in (OPEN_MPI_PARAMETERS | OPEN_MPI_VARIANTS[name]).items():
        command += ["--mca", parameter, value]
    return [
        PEER_DIRECTORY / "enter_site.sh",
        "x86",
        "exec",
        shlex.join(map(str, command)),
        directory / "open_mpi",
    ]


def measure(
    names: list[str], run_count: int, sites: tuple[Site, ...], links: Links, options: Options
) -> dict[tuple[str, int], dict[str, list[float]]]:
    """Returns the seconds by case and implementation."""
    directory = options.scratch_directory
    for name, compiler in {
        "metacomm": options.get_program("mpicc.metacomm"),
        "open_mpi": "mpicc.openmpi",
    }.items():
        subprocess.run([str(compiler), "-O2", SOURCE_PATH, "-o", directory / name], check=True)
    hosts = "".join(f"{address} {site}\n" for site, address in ADDRESSES.items())
    (directory / "hosts").write_text("127.0.0.1 localhost\n" + hosts)
    (directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    times: dict[tuple[str, int], dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for name in names * run_count:
        with PacketNetwork(links, options) as network:
            variables = {"SITE_PREFIX": network.prefix, "SITE_SLOWDOWNS": "1 1 1", "TMPDIR": str(directory)}
            command = [
                *build_command(name, sites, options, network, directory),
                *(word for case in CASES for word in case),
            ]
            output = subprocess.check_output(
                list(map(str, command)), env=os.environ | variables, stdin=subprocess.DEVNULL, text=True
            )
        for operation, size, seconds in map(json.loads, output.splitlines()):
            times[operation, size][name].append(seconds)
    return times


def main() -> None:
    names = ["metacomm", *OPEN_MPI_VARIANTS]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--implementations", nargs="+", choices=names, default=names)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--ranks", type=int, nargs=3, default=[13, 22, 13], help="per site; the root's first")
    arguments = parser.parse_args()
    x86, legacy, arm = arguments.ranks
    sites = (Site("x86", x86 - 1, "x86_64"), Site("legacy", legacy, "ppc32"), Site("arm", arm, "aarch64"))
    links = Links(is_packet_level=True)
    with tempfile.TemporaryDirectory() as directory:
        options = Options(arguments.build_directory.resolve(), Path(directory))
        times = measure(arguments.implementations, arguments.runs, sites, links, options)
    for (operation, size), runs in times.items():
        print(
            f"{operation}, {size} bytes per rank: limit {compute_limit(links, sites, operation, size):.3f} s"
        )
        reference = statistics.median(next(iter(runs.values())))
        for name, values in runs.items():
            median = statistics.median(values)
            spread = f"{min(values):.3f} to {max(values):.3f}"
            print(f"  {name:16} {median:7.3f} s ({spread})  {median / reference:5.2f}x")


if __name__ == "__main__":
    main()
