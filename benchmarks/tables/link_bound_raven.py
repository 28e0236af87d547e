"""Raven with each member's own rainfall behind one link, against a master-worker with zstd for each file.

The rainfall files cross the link in one direction, and Raven's two CSV outputs in the other. Every byte of
the outputs is compared between the two systems. Requires root, and raven and zstd in PATH.
"""

import argparse
import statistics
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from ..suite.job import Job, Links, Options, Site, Workload
from ..suite.metacomm_runner import format_configuration
from ..suite.packet_network import PacketNetwork
from ..suite.peer_runner import MASTER_ADDRESS, MASTER_PORT
from ..suite.record import BenchmarkError
from ..suite.run_directory import create_run_directory
from .real_models import create_raven_case
from .swmm_case import time_command

OUTPUT_NAMES = ("Hydrographs.csv", "WatershedStorage.csv")


@dataclass(frozen=True)
class Ensemble:
    directory: Path
    member_count: int
    worker_count: int
    links: Links
    options: Options

    def report_run(self, name: str, seconds: float, network: PacketNetwork) -> None:
        link_bytes = network.read_link_bytes()
        outward_size, inward_size = link_bytes["x86", "legacy"], link_bytes["legacy", "x86"]
        print(
            f"{name}: {seconds:.1f} s, {self.member_count / seconds:.1f} members/s; per member "
            f"{outward_size / self.member_count / 1e3:.1f} kB out and "
            f"{inward_size / self.member_count / 1e3:.1f} kB back; "
            f"link {100 * inward_size / seconds / self.links.bytes_per_second:.0f}% full",
            flush=True,
        )

    def run_metacomm(self, output_directory: Path) -> float:
        metacomm = self.options.get_program("metacomm")
        job = Job(Workload("", 0), (Site("x86", 0), Site("legacy", self.worker_count)))
        command = [metacomm, "run", "--quiet", "--config", "sites.toml", "--output", output_directory / "log"]
        command += ["--table", "members.csv", "--shared-input", "model:.", "--discard-stdout"]
        command += ["--template", "model/model.rvp.tpl:model.rvp", "--input", "rain/{unit_id}:rain.rvt"]
        command += ["--scratch-directory", "/dev/shm", *(f"--output-file={name}" for name in OUTPUT_NAMES)]
        with PacketNetwork(self.links, self.options) as network:
            (self.directory / "sites.toml").write_text(format_configuration(job, network))
            seconds = time_command(*command, "--", "raven", "model", "-o", "./", directory=self.directory)
            self.report_run("metacomm", seconds, network)
        time_command(metacomm, "extract", "log", "--output", "files", directory=output_directory)
        return seconds

    def run_peer(self, zstd_level: int, output_directory: Path) -> float:
        script = Path(__file__).with_name("file_master_worker.py")
        arguments = [MASTER_ADDRESS, MASTER_PORT, zstd_level, self.worker_count, output_directory]
        with PacketNetwork(self.links, self.options) as network:

            def start_role(role: str, site: str) -> subprocess.Popen[bytes]:
                command = [*network.get_command_prefix(site), sys.executable, script, role, *arguments]
                return subprocess.Popen([*map(str, command), *OUTPUT_NAMES], cwd=self.directory)

            start_time = time.monotonic()
            master, worker = start_role("master", "x86"), start_role("worker", "legacy")
            exit_status = master.wait()
            seconds = time.monotonic() - start_time
            if exit_status != 0 or worker.wait() != 0:
                raise BenchmarkError("the master-worker failed")
            self.report_run(f"master-worker, zstd -{zstd_level}", seconds, network)
        return seconds

    def compare_outputs(self, output_directory: Path) -> None:
        for unit_id in range(self.member_count):
            for name in OUTPUT_NAMES:
                expected = subprocess.check_output(
                    ["zstd", "-dc", output_directory / f"{unit_id}-{name}.zst"]
                )
                if (output_directory / f"files/{unit_id}/{name}").read_bytes() != expected:
                    raise BenchmarkError(f"{name} of member {unit_id} differs between the two systems")

    def measure_speedup(self, zstd_levels: list[int]) -> float:
        """Returns the time of the peer at its best level, relative to metacomm's."""
        with create_run_directory(self.options, "outputs") as output_directory:
            seconds = self.run_metacomm(output_directory)
            peer_seconds = min(self.run_peer(level, output_directory) for level in zstd_levels)
            self.compare_outputs(output_directory)
        return peer_seconds / seconds


def create_case(directory: Path, source: Path, member_count: int, seed: int) -> None:
    for name in ("model", "rain"):
        (directory / name).mkdir()
    create_raven_case(directory, source, member_count, seed)
    control_path = directory / "model/model.rvi"
    control_path.write_text(
        control_path.read_text().replace(":WriteNetCDFFormat yes", ":WriteWatershedStorage")
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.tables.link_bound_raven", description=__doc__
    )
    parser.add_argument("raven_case", type=Path, help="Raven's benchmarking/_InputFiles/Salmon_HMETS")
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--scratch-directory", type=Path, default=Path("/tmp"))
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--megabits-per-second", type=float, default=20)
    parser.add_argument("--zstd-levels", type=int, nargs="+", default=[19], help="the peer gets its best")
    parser.add_argument("--repeat", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    options = Options(arguments.build_directory.resolve(), arguments.scratch_directory.resolve())
    with create_run_directory(options, "raven") as directory:
        create_case(directory, arguments.raven_case, arguments.members, arguments.seed)
        links = Links(arguments.megabits_per_second)
        ensemble = Ensemble(directory, arguments.members, arguments.workers, links, options)
        speedups = [ensemble.measure_speedup(arguments.zstd_levels) for _ in range(arguments.repeat)]
    print(f"speedup {statistics.median(speedups):.2f}x ({min(speedups):.2f}-{max(speedups):.2f}); goal 3x")


if __name__ == "__main__":
    main()
