"""Runs the basin study on the simulated clock of tests/scheduling, and leaves its trace as a real run does.

The model has no outage of the master: that of its site only stops the site's hosts.
"""

import json
import lzma
import subprocess
from pathlib import Path

from ...lab.hosts import REBOOT_SECONDS
from ..generators import PARTIAL_BYTES_PER_CELL
from ..simulation import LINK_DELAY_SECONDS
from ..sites import SITES
from .definition import STAGES, Basin
from .plan import FULL_HOST_COUNT, HOST_GIBIBYTES, LINK_BYTES_PER_SECOND

QUEUE_SECONDS = 0.5


def format_model(basin: Basin) -> str:
    plan = basin.plan
    # A slower link would take longer for one grid than the model's workers wait.
    link_share = max(sum(machine.host_count for machine in plan.machines) / FULL_HOST_COUNT, 0.2)
    partial_size = PARTIAL_BYTES_PER_CELL * plan.grid_side**2
    lines = [f"sizes {plan.store_size} {partial_size}"]
    for site in SITES:
        host = f"{plan.worker_count} {site.gpu_count} {site.slowdown}"
        lines += [
            f"site {site.name} {plan.count_cores(site.name)} {host} 1",
            f"memory {HOST_GIBIBYTES << 30}",
        ]
        lines.append(f"allocation {plan.time_limit_seconds} {QUEUE_SECONDS}")
        if site != SITES[0]:
            lines.append(f"link {LINK_BYTES_PER_SECOND * link_share} {LINK_DELAY_SECONDS}")
        lines += [
            f"host {time} {time + REBOOT_SECONDS} {index}" for time, index in plan.list_deaths(site.name)
        ]
        if outage := plan.outages.get(site.name):
            host_indices = range(plan.count_hosts(site.name))
            lines += [f"host {outage[0]} {outage[1]} {index}" for index in host_indices]
            lines += [f"cut {outage[0]} {outage[1]}"] * (site != SITES[0])
    for stage in STAGES:
        size, seconds = 4 * basin.grid_sides[stage] ** 2, basin.seconds[stage]
        for row in basin.list_rows(stage).tolist():
            value = basin.runoff_values[row] if stage == "runoff" else row
            lines.append(f"member {stage} {row} {seconds[row]} {value} {size}")
    return "\n".join(lines) + "\n"


def simulate_run(basin: Basin, directory: Path, simulator: Path, results_directory: Path) -> None:
    (directory / "model.txt").write_text(format_model(basin))
    figures = json.loads(
        subprocess.check_output([simulator.resolve()], cwd=directory, stderr=subprocess.DEVNULL)
    )
    print(figures)
    events = [{"kind": "boot", "time": 0, "launch_time": 0}, {"kind": "end", "time": figures["run_seconds"]}]
    contents = {
        "trace": (directory / "trace").read_bytes(),
        "events": "".join(json.dumps(event) + "\n" for event in events).encode(),
    }
    results_directory.mkdir(parents=True, exist_ok=True)
    for name, content in contents.items():
        path = results_directory / f"{basin.plan.machines[0].name}.{name}.xz"
        path.write_bytes(lzma.compress(content, preset=0))
