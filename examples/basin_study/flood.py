#!/usr/bin/env python3
"""Fills each cross-section of a valley to the normal depth of a hydrograph's peak. Writes depth.asc."""

import math
import sys
from pathlib import Path

COLUMN_COUNT, ROW_COUNT, CELL_SIZE, SLOPE, DRY = 90, 50, 10, 0.0005, -9999


def get_elevation(column: int, row: int) -> float:
    """Returns the height above the bed of a meandering channel, in metres."""
    distance = abs(row - ROW_COUNT / 2 - 7 * math.sin(column / 9))
    width = 1 + 0.35 * math.cos(column / 14)
    return min(distance, 2) * 1.2 + 0.006 * (distance / width) ** 2


def find_water_level(elevations: list[float], flow: float, friction: float) -> float:
    """Solves Manning's equation by bisection."""
    low, high = 0.0, 20.0
    while high - low > 0.001:
        level = (low + high) / 2
        conveyance = sum((level - bed) ** (5 / 3) for bed in elevations if bed < level) * CELL_SIZE / friction
        low, high = (level, high) if conveyance * math.sqrt(SLOPE) < flow else (low, level)
    return low


peak = max(float(line.split(",")[1]) for line in Path(sys.argv[1]).read_text().splitlines()[1:])
columns = []
for column in range(COLUMN_COUNT):
    elevations = [get_elevation(column, row) for row in range(ROW_COUNT)]
    level = find_water_level(elevations, peak, float(sys.argv[2]))
    columns.append([f"{level - bed:.3f}" if level > bed else str(DRY) for bed in elevations])
header = f"ncols {COLUMN_COUNT}\nnrows {ROW_COUNT}\nxllcorner 0\nyllcorner 0\n"
header += f"cellsize {CELL_SIZE}\nNODATA_value {DRY}\n"
Path("depth.asc").write_text(header + "".join(" ".join(row) + "\n" for row in zip(*columns, strict=True)))
