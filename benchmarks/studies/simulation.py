"""Runs a study on the simulated clock of tests/scheduling, with the production planner and schedulers."""

import json
import subprocess
from pathlib import Path
from typing import Any

from .generators import PARTIAL_BYTES_PER_CELL, Study
from .sites import CORE_COUNT, HOST_COUNT, QUEUE_SECONDS, SITES, TIME_LIMIT_SECONDS
from .trace_figures import compute_trace_figures

LINK_DELAY_SECONDS, NEVER = 0.08, 1e9


def format_model(study: Study) -> str:
    testbed = study.testbed
    partial_size = PARTIAL_BYTES_PER_CELL * max(study.grid_sides.values()) ** 2
    lines = [f"sizes {testbed.store_size or 2**40} {partial_size}"]
    lines += [f"partial {name} {size}" for name, (_, size) in study.partial_sizes.items()]
    for site in SITES:
        host = f"{CORE_COUNT} {site.gpu_count} {site.slowdown}"
        lines.append(f"site {site.name} {HOST_COUNT * CORE_COUNT} {host} {site.hosts_per_allocation}")
        if site != SITES[0]:
            lines.append(f"link {testbed.bits_per_second / 8} {LINK_DELAY_SECONDS}")
        if testbed.has_allocations:
            lines.append(f"allocation {TIME_LIMIT_SECONDS} {QUEUE_SECONDS}")
        for fault in (fault for fault in testbed.faults if fault.site == site.name):
            times = f"{fault.start_seconds} {min(fault.start_seconds + fault.duration_seconds, NEVER)}"
            if fault.kind != "host":
                lines.append(f"cut {times}")
            if fault.kind != "cut":
                hosts = range(HOST_COUNT) if fault.kind == "site" else [fault.host_index]
                lines += [f"host {times} {index}" for index in hosts]
    for member in study.members:
        lines.append(
            f"member {member.stage} {member.row} {member.seconds} {member.value} {4 * member.grid_side**2}"
        )
    return "\n".join(lines) + "\n"


def simulate_job(study: Study, simulator: Path) -> dict[str, Any]:
    (study.directory / "model.txt").write_text(format_model(study))
    result = subprocess.run([simulator], cwd=study.directory, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"the simulation has not finished: {result.stdout} {result.stderr[-1000:]}")
    figures: dict[str, Any] = json.loads(result.stdout)
    trace_path = study.directory / "trace"
    return figures | compute_trace_figures(
        trace_path, study.members, study.testbed, 0, figures["run_seconds"]
    )
