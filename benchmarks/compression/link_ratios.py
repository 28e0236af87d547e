"""metacomm's compression ratio, from the bytes that a table run with default settings sends over a link."""

import hashlib
import json
import subprocess
from pathlib import Path

import netCDF4
import numpy

from ..suite.job import Options
from ..suite.record import BenchmarkError
from ..suite.run_directory import create_run_directory
from .corpus import DataSet

CONFIGURATION = """master_site = "home"
site = [{ name = "home", workers = 0 }, { name = "far", workers = 2 }]
link = [{ sites = ["home", "far"], emulate = { bandwidth = "BANDWIDTH", delay = "5ms" } }]
"""


class TableRun:
    """Each member copies its file of the corpus, or hashes its input."""

    def __init__(self, data_set: DataSet, metacomm: Path, directory: Path) -> None:
        self._data_set = data_set
        self._members = data_set.list_members()
        self._metacomm = metacomm
        self._directory = directory

    def measure_ratio(self, bandwidth: str) -> float:
        (self._directory / "sites.toml").write_text(CONFIGURATION.replace("BANDWIDTH", bandwidth))
        (self._directory / "members.csv").write_text(
            "member\n" + "".join(f"{path.name}\n" for path in self._members)
        )
        data_set = self._data_set
        size = (
            self._send_inputs()
            if data_set.is_input
            else self._send_files()
            if data_set.file_name
            else self._send_arrays()
        )
        links = json.loads((self._directory / "output/testbed/status.json").read_text())["links"]
        source = "home" if data_set.is_input else "far"
        return size / sum(link["payload_bytes"] for link in links if link["source"] == source)

    def _call_metacomm(self, *arguments: object) -> None:
        command = list(map(str, [self._metacomm, *arguments]))
        completed = subprocess.run(command, cwd=self._directory, capture_output=True, text=True)
        if completed.returncode != 0:
            raise BenchmarkError(f"{self._data_set.format_name()}: {completed.stderr[-2000:]}")

    def _run_table(self, *arguments: object) -> None:
        self._call_metacomm(
            "run", "--config", "sites.toml", "--output", "output", "--table", "members.csv", *arguments
        )

    def _check_member(self, member: Path, is_equal: bool) -> None:
        if not is_equal:
            raise BenchmarkError(f"{self._data_set.format_name()}: member {member.name} differs")

    def _read_extracted(self) -> list[bytes]:
        self._call_metacomm("extract", "output", "--output", "files")
        return [
            next((self._directory / f"files/{index}").rglob("saved")).read_bytes()
            for index in range(len(self._members))
        ]

    def _send_files(self) -> int:
        name = self._data_set.file_name
        source = self._data_set.directory / "{member}" / name
        self._run_table("--discard-stdout", "--output-file", "saved", "--", "cp", source, "saved")
        contents = self._read_extracted()
        for member, content in zip(self._members, contents, strict=True):
            self._check_member(member, content == (member / name).read_bytes())
        return sum(map(len, contents))

    def _send_inputs(self) -> int:
        name = self._data_set.file_name
        options = ["--input", f"{self._data_set.directory}/{{member}}/{name}:input", "--output-file", "saved"]
        self._run_table(*options, "--", "sh", "-c", "sha256sum input > saved")
        for member, line in zip(self._members, self._read_extracted(), strict=True):
            self._check_member(
                member, line[:64].decode() == hashlib.sha256((member / name).read_bytes()).hexdigest()
            )
        return sum((member / name).stat().st_size for member in self._members)

    def _send_arrays(self) -> int:
        members = [self._data_set.read_arrays(member) for member in self._members]
        for path, arrays in zip(self._members, members, strict=True):
            (self._directory / path.name).mkdir()
            for index, array in enumerate(arrays):
                numpy.save(self._directory / f"{path.name}/{index}.npy", array)
        step = self._data_set.precision
        suffix = f",precision={step}" if step else ""
        options = [f"--output-array=field{index}={index}.npy{suffix}" for index in range(len(members[0]))]
        self._run_table(
            "--discard-stdout", *options, "--", "cp", "-r", f"{self._directory}/{{member}}/.", "."
        )
        self._call_metacomm("export", "output", "--output", "results.nc")
        with netCDF4.Dataset(self._directory / "results.nc") as results:
            results.set_auto_mask(False)
            for unit_id, arrays in enumerate(members):
                for index, array in enumerate(arrays):
                    saved = results[f"field{index}"][unit_id]
                    is_near = numpy.abs(saved.astype("f8") - array) <= step / 2 + numpy.spacing(
                        numpy.abs(array) + step
                    )
                    self._check_member(
                        self._members[unit_id], is_near.all() if step else saved.tobytes() == array.tobytes()
                    )
        return sum(array.nbytes for arrays in members for array in arrays)


def measure_link_ratio(data_set: DataSet, bandwidth: str, options: Options) -> float:
    with create_run_directory(options, "compression") as directory:
        return TableRun(data_set, options.get_program("metacomm"), directory).measure_ratio(bandwidth)
