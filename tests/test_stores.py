"""Outputs with store=site and store=temporary: their stores, their readers and their faults."""

import fcntl

import numpy
import pytest

CELL_COUNT = 100_000
FIELD_SIZE = 4 * CELL_COUNT
# A member from row GATE_ROW on waits for the lock on `gate`. Its grid is incompressible.
MEMBER = """#!/bin/sh
if [ "$1" -ge GATE_ROW ]; then flock --shared GATE_PATH true; fi
cp "GRID_DIRECTORY/$1.bin" depth.bin
echo "hydrograph $1" > flow.txt
echo "$(($1 * 7))" > peak.txt
"""
LINKS = [{"sites": ["home", "away"], "emulate": {"delay": "1ms"}}]


class Study:
    def __init__(self, workspace):
        self.workspace = workspace
        self.gate = workspace.write_file("gate", "").open()

    def start_job(
        self, row_count=8, store="site", away=None, home=None, gate_row=1000, options=(), **settings
    ):
        fcntl.flock(self.gate, fcntl.LOCK_EX)
        self.grids = numpy.random.default_rng(1).random((row_count, CELL_COUNT), numpy.float32)
        for row, grid in enumerate(self.grids):
            if not (self.workspace.directory / f"grids/{row}.bin").exists():
                self.workspace.write_file(f"grids/{row}.bin", grid.tobytes())
        member = MEMBER.replace("GATE_ROW", str(gate_row)).replace("GATE_PATH", self.gate.name)
        member = member.replace("GRID_DIRECTORY", str(self.workspace.directory / "grids"))
        self.workspace.write_file("member.sh", member, 0o755)
        self.workspace.write_file("rows.csv", "row\n" + "".join(f"{row}\n" for row in range(row_count)))
        sites = [{"name": "home"} | (home or {"workers": 0}), {"name": "away"} | (away or {"workers": 2})]
        configuration = self.workspace.write_configuration(sites, LINKS, **settings)
        options = [
            *["--table", "rows.csv", "--output-column", "peak=peak.txt,shape=scalar", *options],
            *["--output-array", f"depth=depth.bin,format=raw,type=float,shape={CELL_COUNT},store={store}"],
            *["--output-file", f"flow=flow.txt,store={store}"],
        ]
        self.job = self.workspace.start_job(
            "./member.sh", "{row}", configuration=configuration, options=options
        )
        return self.job

    def run_job(self, expected_status=0, **options):
        self.start_job(**options).wait_for_exit(expected_status)
        return self.job

    def open_gate(self):
        fcntl.flock(self.gate, fcntl.LOCK_UN)

    def list_originals(self, pattern="*"):
        """Returns the paths of the blobs in every store, by the pattern UNIT-GENERATION-FIELD."""
        paths = self.workspace.directory.glob(f"**/*-????????????????/[0-9]*/{pattern}-{'?' * 32}-*")
        return sorted(path for path in paths if path.suffix != ".copy")

    def check_depths(self):
        numpy.testing.assert_array_equal(self.job.export_dataset("--fields", "depth")["depth"], self.grids)


@pytest.fixture
def study(workspace):
    instance = Study(workspace)
    with instance.gate:
        yield instance


def measure_directory(path):
    return sum(file.stat().st_size for file in path.rglob("*") if file.is_file())


def test_site_fields_stay_out_of_the_log(study, workspace):
    job = study.run_job()
    assert measure_directory(job.output_directory / "log") < FIELD_SIZE
    assert len(study.list_originals()) == 16
    status = job.get_status()
    assert 8 * FIELD_SIZE < status["sites"][1]["store_bytes"] < 9 * FIELD_SIZE
    assert "the store of site away holds 3.2" in workspace.run_metacomm("status", "output").stdout
    job.verify_results()


def test_temporary_fields_without_a_reader_are_deleted(study):
    study.run_job(row_count=24, store="temporary", away={"workers": 2, "store_size": "3MB"})
    assert study.list_originals() == []


def test_full_store_ends_the_run_and_a_larger_one_continues(study):
    job = study.run_job(expected_status=1, away={"workers": 2, "store_size": "1.5MB"})
    assert "no store has room for the field depth" in job.read_output()
    status = job.get_status()
    assert (status["saved_count"], status["failed_count"]) == (3, 0)
    assert sum(path.stat().st_size for path in study.list_originals()) < 1.5e6
    study.run_job(away={"workers": 2, "store_size": "4MB"})
    assert len(study.list_originals()) == 16


def test_retry_deletes_the_fields_of_the_discarded_result(study, workspace):
    study.run_job()
    workspace.run_metacomm("retry", "output", "--units", "3")
    study.run_job()
    assert study.list_originals("3-0-*") == []
    assert len(study.list_originals("3-*")) == 2
    assert len(study.list_originals()) == 16
