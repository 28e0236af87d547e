"""Inputs and MPI messages cross a link compressed, and arrive exactly."""

import hashlib
import json
import lzma
import random

import pytest
from table_support import format_numbered_table, list_column, start_table

MEMBER_COUNT = 24


def write_link_configuration(workspace, far_worker_count, bandwidth):
    sites = [{"name": "home", "workers": 0}, {"name": "far", "workers": far_worker_count}]
    return workspace.write_configuration(
        sites, [{"sites": ["home", "far"], "emulate": {"bandwidth": bandwidth, "delay": "5ms"}}]
    )


def read_link_size(job, source):
    links = json.loads((job.output_directory / "testbed/status.json").read_text())["links"]
    return sum(link["wire_bytes"] for link in links if link["source"] == source)


def format_rainfall(seed, day_count):
    generator = random.Random(seed)
    depths = (max(0, generator.gauss(0, 5)) for _ in range(day_count))
    return "".join(f"{day:8d} {depth:12.3f}\n" for day, depth in enumerate(depths)).encode()


@pytest.mark.parametrize("option", ["--input", "--shared-input"])
def test_input_files_cross_the_link_compressed(workspace, option):
    contents = [format_rainfall(unit_id, 20_000) for unit_id in range(MEMBER_COUNT)]
    for unit_id, content in enumerate(contents):
        workspace.write_file(f"rain/{unit_id}", content)
    job = start_table(
        workspace,
        format_numbered_table(MEMBER_COUNT),
        *("sh", "-c", "sha256sum < rain/$METACOMM_UNIT_ID"),
        options=[option, "rain/{unit_id}" if option == "--input" else "rain"],
        configuration=write_link_configuration(workspace, 2, "4Mbit/s"),
    )
    job.wait_for_exit()
    assert list_column(job, "stdout") == [f"{hashlib.sha256(data).hexdigest()}  -\n" for data in contents]
    assert read_link_size(job, "home") < 2 * len(lzma.compress(b"".join(contents), preset=1))


def test_inputs_and_results_that_decode_to_other_bytes_are_sent_again(workspace, compile_program):
    library = compile_program("programs/number_print_faults.c", "-shared", "-fPIC", compiler="cc")
    contents = [format_rainfall(unit_id, 5000) for unit_id in range(MEMBER_COUNT)]
    for unit_id, content in enumerate(contents):
        workspace.write_file(f"rain/{unit_id}", content)
    job = start_table(
        workspace,
        format_numbered_table(len(contents)),
        *("sh", "-c", "cat rain/$METACOMM_UNIT_ID"),
        options=["--input", "rain/{unit_id}"],
        configuration=write_link_configuration(workspace, 2, "40Mbit/s"),
        environment={"LD_PRELOAD": str(library)},
    )
    job.wait_for_exit()
    assert list_column(job, "stdout") == [content.decode() for content in contents]
    for site in "home", "far":
        assert (
            "sent again without compression (failure 1)"
            in (job.output_directory / f"logs/{site}.log").read_text()
        )


def test_large_mpi_message_crosses_the_link_compressed(workspace, compile_program):
    count = 2_000_000
    configuration = write_link_configuration(workspace, 1, "8Mbit/s")
    job = workspace.run_job(compile_program("programs/field_transfer.c"), count, configuration=configuration)
    assert read_link_size(job, "far") < 4 * count / 2
