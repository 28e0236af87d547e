"""The SWMM ensemble of examples/table_ensemble, and its results from runs without metacomm."""

import csv
import struct
import subprocess
import sys
import time
from pathlib import Path

from ..suite.record import BenchmarkError

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples/table_ensemble"
TRAILER = struct.Struct("6i")


def time_command(*command: object, directory: Path, standard_input: str = "") -> float:
    start_time = time.monotonic()
    arguments = list(map(str, command))
    subprocess.run(
        arguments, cwd=directory, input=standard_input.encode(), stdout=subprocess.DEVNULL, check=True
    )
    return time.monotonic() - start_time


class SwmmCase:
    """Creates run_swmm, members.csv, model.inp.tpl and the rendered inputs in `directory`."""

    def __init__(
        self, directory: Path, swmm_prefix: Path, template: Path, member_count: int, seed: int
    ) -> None:
        self.directory = directory
        self.member_count = member_count
        self.executable = directory / "run_swmm"
        self.template = directory / "model.inp.tpl"
        # If set, a member only sleeps and copies its reference result, so that hundreds fit on one host.
        self.replay_seconds: float | None = None
        library = next(swmm_prefix.resolve().rglob("libswmm5.so"))
        source = EXAMPLE_DIRECTORY / "run_swmm.c"
        subprocess.run(
            ["cc", source, library, f"-Wl,-rpath,{library.parent}", "-o", self.executable], check=True
        )
        sampler = EXAMPLE_DIRECTORY / "sample_members.py"
        table = subprocess.check_output(
            [sys.executable, sampler, str(member_count), f"--seed={seed}"], text=True
        )
        (directory / "members.csv").write_text(table)
        self.rows = list(csv.DictReader(table.splitlines()))
        text = template.read_text()
        self.template.write_text(text)
        (directory / "reference").mkdir()
        for index, row in enumerate(self.rows):
            (directory / f"reference/{index}.inp").write_text(text.format_map(row))

    def run_xargs(self, process_count: int) -> float:
        """Writes the reference results and returns the seconds. Rendering the inputs is not timed."""
        for path in (self.directory / "reference").glob("*.[or][up]t"):
            path.unlink()
        lines = "".join(f"{index}.inp {index}.rpt {index}.out\n" for index in range(self.member_count))
        command = ["xargs", "-P", process_count, "-L", 1, self.executable]
        return time_command(*command, directory=self.directory / "reference", standard_input=lines)

    def read_reference(self, index: int) -> bytes:
        return (self.directory / f"reference/{index}.out").read_bytes()

    def get_series_offset(self) -> int:
        return TRAILER.unpack(self.read_reference(0)[-TRAILER.size :])[2]

    def format_command(self, unit_id: object) -> list[str]:
        if self.replay_seconds is None:
            return [str(self.executable), "model.inp", "model.rpt", "model.out"]
        return [
            "sh",
            "-c",
            f"sleep {self.replay_seconds}; cp {self.directory}/reference/{unit_id}.out model.out",
        ]

    def format_run_options(self, is_typed: bool) -> list[object]:
        """The binary output is saved as an array of floats, or as an opaque file."""
        reference = self.read_reference(0)
        offset, period_count = TRAILER.unpack(reference[-TRAILER.size :])[2:4]
        shape = f"{period_count}x{(len(reference) - offset - TRAILER.size) // period_count // 4}"
        array = f"series=model.out,type=float,offset={offset},trailer={TRAILER.size},shape={shape}"
        output = ["--output-array", array] if is_typed else ["--output-file", "series=model.out"]
        options = ["--table", "members.csv", "--template", self.template.name, "--discard-stdout", *output]
        return [*options, "--", *self.format_command("{unit_id}")]

    def verify_export(self, metacomm: Path, output_directory: Path, is_typed: bool) -> None:
        """Compares every bit of the NetCDF export, as xarray reads it, with the reference results."""
        import xarray

        path = output_directory / "results.nc"
        subprocess.run(
            [metacomm, "export", output_directory, "--output", path], check=True, stderr=subprocess.DEVNULL
        )
        series = xarray.load_dataset(path, mask_and_scale=False)["series"].values
        part = slice(self.get_series_offset(), -TRAILER.size) if is_typed else slice(None)
        for index in range(self.member_count):
            if series[index].tobytes() != self.read_reference(index)[part]:
                raise BenchmarkError(f"member {index} differs from its reference run")
