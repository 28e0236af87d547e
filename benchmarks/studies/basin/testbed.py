"""Runs the basin study on the testbed's emulated hosts, where another site takes over the master."""

import itertools
import subprocess
import time
from pathlib import Path

from ...lab.event_log import append_event
from ...lab.hosts import REBOOT_SECONDS
from ..sites import SITES, Fault
from .plan import HOST_GIBIBYTES, LINK_BYTES_PER_SECOND, Plan

# The default of 10 minutes would exceed the scaled outage.
TAKEOVER_TIMEOUT_SECONDS = 10


def format_testbed(plan: Plan, scratch_directory: Path) -> str:
    text = f'ignored_paths = ["{scratch_directory}/trace"]\n'
    text += f"replica_sites = {[site.name for site in SITES[1:]]}\n"
    text += f'site_takeover_timeout = "{TAKEOVER_TIMEOUT_SECONDS}s"\n'
    for site in SITES:
        text += f'[[site]]\nname = "{site.name}"\nabi = "{site.abi}"\nstore_size = "{plan.store_size}B"\n'
        text += f"emulate_hosts = {{ count = {plan.count_hosts(site.name)}, cores = {plan.worker_count}, "
        text += f'memory = "{HOST_GIBIBYTES}GiB", gpus = {site.gpu_count} }}\n'
        text += f'emulate_batch = {{ time_limit = "{plan.time_limit_seconds}s" }}\n'
    for first, second in itertools.combinations(SITES, 2):
        text += f'[[link]]\nsites = ["{first.name}", "{second.name}"]\n'
        text += f'emulate = {{ bandwidth = "{8 * LINK_BYTES_PER_SECOND:.0f}bit/s", delay = "80ms" }}\n'
    return text


def format_faults(plan: Plan) -> str:
    text = "".join(
        Fault("host", site.name, seconds, REBOOT_SECONDS, index).format_table()
        for site in SITES
        for seconds, index in plan.list_deaths(site.name)
    )
    for site, (start, end) in plan.outages.items():
        text += f'[[fault]]\nat = "{start:.1f}s"\nsite = "{site}"\naction = "kill"\nrole = "site"\n'
        text += f'duration = "{end - start:.1f}s"\n'
    return text


def run_on_testbed(plan: Plan, directory: Path, scratch_directory: Path) -> int:
    """Leaves its files as the plan's first machine would."""
    data_directory = scratch_directory / plan.machines[0].name
    data_directory.mkdir(parents=True)
    (data_directory / "sites.toml").write_text(format_testbed(plan, scratch_directory))
    (data_directory / "faults.toml").write_text(format_faults(plan))
    append_event(data_directory / "events", "boot", launch_time=time.time())
    options = ["--config=sites.toml", "--faults=faults.toml", "--output=output"]
    status = subprocess.call(
        ["metacomm", "run", f"--study={directory}/study.toml", *options], cwd=data_directory
    )
    append_event(data_directory / "events", "end", status=status)
    return status
