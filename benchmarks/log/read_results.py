"""Usage: read_results.py OPERATION. Times one read of ./output, or of ./export.nc, and checks its values."""

import json
import sys
import time
from pathlib import Path
from typing import Any

import metacomm
import netCDF4
import numpy


def get_read_size() -> int:
    return int(Path("/proc/self/io").read_text().split()[1])


def read_field(name: str, key: Any) -> Any:
    if not sys.argv[1].startswith("netcdf"):
        return metacomm.open("output")[name][key]
    with netCDF4.Dataset("export.nc") as dataset:
        dataset.set_auto_mask(False)
        return dataset[name][key]


base = numpy.fromfile("base.raw", "f4")
kind = sys.argv[1].partition("_")[2]
cell: Any = slice(None) if kind == "all" else int(base.argmax())
start_time, start_cpu_time, start_size = time.monotonic(), time.process_time(), get_read_size()
values = read_field("offset", slice(None)) if kind == "scalar" else read_field("depth", (slice(None), cell))
figures = {
    "seconds": time.monotonic() - start_time,
    "cpu_seconds": time.process_time() - start_cpu_time,
    "read_megabytes": (get_read_size() - start_size) / 1e6,
}
for unit_id, value in enumerate(values):
    scale, offset = numpy.float32(1 + unit_id / 1024), numpy.float32(unit_id % 97 / 512)
    assert numpy.array_equal(value, offset if kind == "scalar" else (base[cell] * scale - offset).clip(0))
print(json.dumps(figures))
