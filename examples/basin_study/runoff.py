#!/usr/bin/env python3
"""Routes a storm through three linear reservoirs. Writes the hourly flow.csv, and its peak.txt."""

import sys
from pathlib import Path

AREA_KM2 = 400
RESIDENCE_HOURS = 4

rain_mm, duration_hours, wetness = float(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
storages, flows = [0.0, 0.0, 0.0], []
for hour in range(72):
    depth = wetness * rain_mm / duration_hours if hour < duration_hours else 0
    for index, storage in enumerate(storages):
        outflow = (storage + depth) / RESIDENCE_HOURS
        storages[index], depth = storage + depth - outflow, outflow
    flows.append(depth * AREA_KM2 / 3.6)
Path("flow.csv").write_text(
    "hour,flow\n" + "".join(f"{hour},{flow:.2f}\n" for hour, flow in enumerate(flows))
)
Path("peak.txt").write_text(f"{max(flows):.2f}\n")
