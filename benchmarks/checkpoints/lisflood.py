"""A table run of LISFLOOD-FP: a constant inflow into a synthetic valley, with one roughness per member."""

import math
from pathlib import Path

ROW_COUNT, COLUMN_COUNT, CELL_SIZE = 200, 400, 10
# The model's `checkpoint` is in hours of computing time, and is tested after each `massint`.
# Its restart file lacks the flows of the `acceleration` solver; `adaptoff` restarts exactly.
PARAMETERS = """DEMfile valley.asc
bcifile inflow.bci
resroot flood
sim_time 15000
initial_tstep 1
massint 50
saveint 100000
fpfric {roughness}
adaptoff
checkpoint 0.00027
"""


def compute_elevation(row: int, column: int) -> float:
    distance = abs(row - ROW_COUNT / 2 - 20 * math.sin(column / 30))
    return 20 - 0.02 * column + 0.03 * distance + 0.2 * math.sin(row / 3) * math.cos(column / 5)


def create_case(directory: Path, member_count: int) -> list[str]:
    """Returns the options of `metacomm run`."""
    directory.mkdir()
    header = f"ncols {COLUMN_COUNT}\nnrows {ROW_COUNT}\nxllcorner 0\nyllcorner 0\ncellsize {CELL_SIZE}\n"
    rows = (
        " ".join(f"{compute_elevation(row, column):.3f}" for column in range(COLUMN_COUNT))
        for row in range(ROW_COUNT)
    )
    (directory / "valley.asc").write_text(header + "NODATA_value -9999\n" + "\n".join(rows) + "\n")
    height = ROW_COUNT * CELL_SIZE
    (directory / "inflow.bci").write_text(f"P 55 {height / 2 + 5} QFIX 60\nE 0 {height} FREE\n")
    (directory / "flood.par.tpl").write_text(PARAMETERS)
    (directory / "members.csv").write_text(
        "roughness\n" + "".join(f"{0.03 + 0.005 * index:.3f}\n" for index in range(member_count))
    )
    options = ["--table", "members.csv", "--template", "flood.par.tpl", "--discard-stdout"]
    return [
        *options,
        "--shared-input",
        "valley.asc",
        "--shared-input",
        "inflow.bci",
        "--output-file",
        "flood.max",
    ]
