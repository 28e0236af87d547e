"""Writes and reads result logs with several installations in turn, and checks every value that is read."""

import argparse
import collections
import json
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy

SOURCE_DIRECTORY = Path(__file__).resolve().parent
GRID_SIDE = 2240
Figures = dict[str, dict[str, float]]  # By operation and quantity.


def make_depth_grid() -> numpy.ndarray:
    """Returns the depths above a fractal terrain, half of which is dry."""
    frequencies = numpy.hypot(numpy.fft.fftfreq(GRID_SIDE, 1)[:, None], numpy.fft.rfftfreq(GRID_SIDE, 1))
    spectrum = numpy.fft.rfft2(numpy.random.default_rng(7).standard_normal((GRID_SIDE, GRID_SIDE)))
    terrain = numpy.fft.irfft2(spectrum / (frequencies + 1 / GRID_SIDE) ** 1.8)
    return ((numpy.median(terrain) - terrain) / terrain.std()).clip(0).astype("f4").ravel()


class Installation:
    def __init__(self, prefix: Path, directory: Path) -> None:
        self.directory = directory
        self.environment = {"PATH": f"{prefix}/bin:/usr/bin:/bin", "PYTHONPATH": f"{directory}/packages"}
        directory.mkdir()
        wheel = next((prefix / "share/metacomm/python").glob("*.whl"))
        self.run_shell(f"{sys.executable} -m pip install --no-index --no-deps --target packages {wheel}")
        self.run_shell(f"mpicc.metacomm -O3 -ffp-contract=off {SOURCE_DIRECTORY}/grid_model.c -o model")

    def run_shell(self, command: str) -> str:
        completed = subprocess.run(
            command, shell=True, cwd=self.directory, env=self.environment, capture_output=True, text=True
        )
        if completed.returncode != 0:
            sys.exit(f"`{command}` has exit status {completed.returncode}:\n{completed.stderr}")
        return completed.stdout

    def measure_command(self, command: str) -> dict[str, float]:
        """The processor time lacks that of a job's detached processes."""
        start_time, usage = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
        self.run_shell(command)
        seconds, end_usage = time.monotonic() - start_time, resource.getrusage(resource.RUSAGE_CHILDREN)
        return {"seconds": seconds, "cpu_seconds": sum(end_usage[:2]) - sum(usage[:2])}

    def measure_job(self, arguments: str, worker_count: int = 8) -> dict[str, float]:
        command = f"metacomm run --quiet --workers {worker_count} --output output {arguments}"
        seconds = self.measure_command(command)["seconds"]
        log_size = sum(path.stat().st_size for path in (self.directory / "output/log").glob("*.log"))
        return {"seconds": seconds, "log_megabytes": log_size / 1e6}

    def measure_read(self, operation: str) -> dict[str, float]:
        return dict(
            json.loads(self.run_shell(f"{sys.executable} {SOURCE_DIRECTORY}/read_results.py {operation}"))
        )

    def measure_copy(self, size: int) -> dict[str, float]:
        """Copies a cached file of that size. Like an export, the copy is not synced."""
        self.run_shell(f"head -c {size} /dev/zero > original && sync original")
        figures = self.measure_command("dd if=original of=copy bs=4M")
        self.run_shell("rm original copy")
        return figures


def measure_arrays(installation: Installation, base: numpy.ndarray, size: int) -> Figures:
    base.tofile(installation.directory / "base.raw")
    arguments = f"-- ./model {size // base.nbytes} {base.size}"
    figures = {"run": installation.measure_job(arguments)}
    installation.run_shell("metacomm retry output --units 0 --yes")
    figures["repeat_one_unit"] = installation.measure_job(arguments)
    installation.run_shell("cat output/log/*.log > /dev/null")
    for operation in ("log_cell", "log_scalar", "log_all"):
        figures[operation] = installation.measure_read(operation)
    figures["copy"] = installation.measure_copy(size)
    figures["export"] = installation.measure_command("metacomm export output --output export.nc")
    for operation in ("netcdf_cell", "netcdf_all"):
        figures[operation] = installation.measure_read(operation)
    return figures


def measure_files(installation: Installation, size: int) -> Figures:
    grid = make_depth_grid()
    grid.tofile(installation.directory / "base.raw")
    member_count = size // grid.nbytes
    installation.run_shell(f"(echo x; seq {member_count}) > table.csv")
    command = f"cp {installation.directory}/base.raw depth.bin"
    figures = {"run": installation.measure_job(f"--table table.csv --output-file depth.bin -- {command}")}
    installation.run_shell("cat output/log/*.log > /dev/null")
    figures["copy"] = installation.measure_copy(size)
    figures["extract"] = installation.measure_command("metacomm extract output --output extracted")
    installation.run_shell(
        f"for id in $(seq 0 {member_count - 1}); do cmp base.raw extracted/$id/depth.bin || exit; done"
    )
    return figures


def measure_tiny_units(installation: Installation, _size: int) -> Figures:
    figures = {}
    for name, argument in (("with_inputs", 0), ("without_inputs", "")):
        figures[name] = installation.measure_job(f"-- ./model 3000000 1 {argument}", 2)
        installation.run_shell("metacomm verify output && rm -r output")
    return figures


def measure_resume(installation: Installation, _size: int) -> Figures:
    """Resumes 10,000 units whose inputs take 1 ms each, after a retry of the last 16 of them."""
    arguments = "-- ./model 10000 1 1000"
    installation.measure_job(arguments)
    installation.run_shell("metacomm retry output --units 9984-9999 --yes")
    site_log = installation.directory / "output/logs/local.log"
    start_time, line_count = time.monotonic(), site_log.read_text().count("computed")
    command = f"metacomm run --quiet --workers 8 --output output {arguments}".split()
    with subprocess.Popen(
        command, cwd=installation.directory, env=installation.environment, stderr=subprocess.DEVNULL
    ) as job:
        while job.poll() is None and site_log.read_text().count("computed") == line_count:
            time.sleep(0.05)
        first_seconds = time.monotonic() - start_time
    assert job.returncode == 0
    return {"first_unit": {"seconds": first_seconds}, "end": {"seconds": time.monotonic() - start_time}}


SCENARIOS: dict[str, Callable[[Installation, int], Figures]] = {
    "grids": lambda installation, size: measure_arrays(installation, make_depth_grid(), size),
    "series": lambda installation, size: measure_arrays(
        installation, numpy.random.default_rng(7).random(5000, "f4") + 1, size
    ),
    "files": measure_files,
    "tiny-units": measure_tiny_units,
    "resume": measure_resume,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--prefix", type=Path, nargs="+", default=[Path("build/stage")])
    parser.add_argument("--gigabytes", type=float, default=2)
    parser.add_argument("--repeat", type=int, default=3)
    options = parser.parse_args()
    for scenario in options.scenarios:
        samples = collections.defaultdict(list)
        with tempfile.TemporaryDirectory() as directory:
            for index, prefix in list(enumerate(options.prefix)) * options.repeat:
                installation = Installation(prefix.resolve(), Path(directory) / "run")
                for operation, figures in SCENARIOS[scenario](
                    installation, int(options.gigabytes * 1e9)
                ).items():
                    for quantity, value in figures.items():
                        samples[operation, quantity, index].append(value)
                shutil.rmtree(installation.directory)
        for operation, quantity in dict.fromkeys(key[:2] for key in samples):
            columns = [samples[operation, quantity, index] for index in range(len(options.prefix))]
            cells = [
                f"{statistics.median(values):.3g} ({min(values):.3g}-{max(values):.3g})" for values in columns
            ]
            print(scenario, operation, quantity, *cells, sep=" | ", flush=True)


main()
