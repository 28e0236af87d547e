"""The basin study at its full size, on many machines (docs/benchmarks.md)."""

import argparse
import csv
import lzma
import math
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

from .machine import run_machine
from .plan import Machine, Plan, load_plan

SITE_NAMES = ["home", "legacy", "arm"]
# As shares of Plan.work_seconds: a day of three weeks, and when each site's outage begins.
OUTAGE_SHARE, OUTAGE_START_SHARES = 1 / 21, {"legacy": 0.25, "arm": 0.5, "home": 0.75}


def make_plan(options: argparse.Namespace) -> Plan:
    from ..sites import SITES

    roles = [("home", "master", 0, 0)] + [(site, "gateway", 0, 0) for site in SITE_NAMES]
    for site, host_count in zip(SITES, options.hosts, strict=True):
        count = math.ceil(host_count / options.hosts_per_machine)
        roles += [
            (site.name, "hosts", (host_count + index) // count, site.gpu_count) for index in range(count)
        ]
    names = (options.name_format.format(options.first_index + index) for index in range(len(roles)))
    machines = [Machine(name, *role) for name, role in zip(names, roles, strict=True)]
    generator, seconds = random.Random(options.seed), options.seconds
    for machine in generator.choices(machines, [item.host_count for item in machines], k=options.deaths):
        machine.death_seconds.append(round(generator.uniform(0.05, 0.95) * seconds, 1))
    shares = {site: OUTAGE_START_SHARES[site] for site in options.outages}
    outages = {site: (share * seconds, (share + OUTAGE_SHARE) * seconds) for site, share in shares.items()}
    sizes = (options.events, options.grid_side, options.workers)
    return Plan(options.seed, *sizes, seconds, options.time_limit, outages, machines)


def prepare_run(options: argparse.Namespace) -> int:
    from .definition import count_output_bytes, format_configuration, generate_basin, write_study

    directory, plan = options.directory, make_plan(options)
    directory.mkdir(parents=True)
    basin = generate_basin(plan)
    plan.store_size = round(count_output_bytes(basin) * options.store_share / len(SITE_NAMES))
    plan.save(directory)
    write_study(basin, directory, options.scratch)
    (directory / "sites.toml").write_text(format_configuration(plan, options.scratch))
    print(f"{len(plan.machines)} machines; {count_output_bytes(basin)} bytes of output")
    return subprocess.call(["metacomm", "init", "--config=sites.toml", "--job=job"], cwd=directory)


def run_named_machine(options: argparse.Namespace) -> int:
    plan = load_plan(options.directory)
    machine = next(machine for machine in plan.machines if machine.name == options.name)
    return run_machine(plan, machine, options.directory, options.scratch, options.launch_time)


def collect_files(options: argparse.Namespace) -> int:
    """Compresses what the report needs of one machine."""
    data_directory, results = options.scratch / options.name, options.results
    results.mkdir(parents=True, exist_ok=True)
    for source in (data_directory / "events", options.scratch / "trace"):
        if source.exists():
            (results / f"{options.name}.{source.name}.xz").write_bytes(
                lzma.compress(source.read_bytes(), preset=2)
            )
    if not (summary := data_directory / "output/summaries/hazard.nc").exists():
        return 0
    shutil.copy(summary, results)
    for stage in ("spinup", "runoff", "flood", "loss"):
        command = ["metacomm", "export", data_directory / "output", f"--stage={stage}", "--format=csv"]
        rows = csv.DictReader(subprocess.check_output([*command, "--fields=value"], text=True).splitlines())
        with lzma.open(results / f"{stage}.csv.xz", "wt", preset=1) as file:
            file.write("status,value\n" + "".join(f"{row['status']},{row['value']}\n" for row in rows))
    return 0


def rehearse_run(options: argparse.Namespace) -> int:
    """All machines are this one, so the links are not shaped."""
    machines = load_plan(options.directory).machines
    command = [
        sys.executable,
        "-m",
        __package__,
        "machine",
        options.directory,
        f"--scratch={options.scratch}",
    ]
    command.append(f"--launch-time={time.time() + 2}")
    master, *others = [subprocess.Popen([*command, f"--name={machine.name}"]) for machine in machines]
    try:
        exit_status = master.wait()
    finally:
        for process in [master, *others]:
            process.terminate()
            process.wait()
    for machine in machines:
        collect_files(argparse.Namespace(**vars(options), name=machine.name))
        (options.scratch / "trace").unlink(missing_ok=True)
    return report_run(options) or exit_status


def emulate_run(options: argparse.Namespace) -> int:
    from .testbed import run_on_testbed

    plan = load_plan(options.directory)
    exit_status = run_on_testbed(plan, options.directory, options.scratch)
    collect_files(argparse.Namespace(**vars(options), name=plan.machines[0].name))
    return report_run(options) or exit_status


def simulate_plan(options: argparse.Namespace) -> int:
    from .definition import generate_basin
    from .report import print_report
    from .simulation import simulate_run

    basin = generate_basin(load_plan(options.directory))
    simulate_run(basin, options.directory, options.simulator, options.results)
    print_report(basin, options.results)
    return 0


def report_run(options: argparse.Namespace) -> int:
    import numpy

    from .definition import generate_basin
    from .report import print_report
    from .verification import compute_expected, verify_results

    basin = generate_basin(load_plan(options.directory))
    print_report(basin, options.results)
    if not (expected_path := options.directory / "expected.npz").exists():
        numpy.savez(expected_path, **compute_expected(basin, options.processes))
    print(verify_results(basin, dict(numpy.load(expected_path)), options.results))
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.studies.basin", description=__doc__)
    commands = parser.add_subparsers(required=True)
    functions = {"prepare": prepare_run, "machine": run_named_machine, "collect": collect_files}
    functions |= {"rehearse": rehearse_run, "emulate": emulate_run, "simulate": simulate_plan}
    functions["report"] = report_run
    for name, function in functions.items():
        command = commands.add_parser(name)
        command.set_defaults(function=function)
        add = command.add_argument
        add("directory", type=lambda text: Path(text).resolve(), help="with the same path on all machines")
        add("--scratch", type=Path, default=Path("/tmp/basin"), help="for each machine's data; absolute")
        if name in ("machine", "collect"):
            add("--name", required=True, help="of this machine")
        if name not in ("prepare", "machine"):
            add("--results", type=Path, required=True, metavar="DIRECTORY")
        if name in ("rehearse", "emulate", "report"):
            add("--processes", type=int, default=4, help="that compute the expected results")
    commands.choices["machine"].add_argument("--launch-time", type=float, required=True, metavar="UNIX_TIME")
    commands.choices["simulate"].add_argument(
        "--simulator", type=Path, default=Path("build/bin/simulate_study")
    )
    add = commands.choices["prepare"].add_argument
    add("--seed", type=int, default=1)
    add("--events", type=int, default=1_000_000, help="a multiple of 100, and at least 1000")
    add("--grid-side", type=int, default=456)
    add("--hosts", type=int, nargs=3, default=[170, 300, 170], metavar="COUNT", help="of each site")
    add("--hosts-per-machine", type=int, default=20)
    add("--workers", type=int, default=32, help="per host")
    add("--seconds", type=float, default=1200, help="for which the members fill all cores")
    add("--time-limit", type=float, default=300, metavar="SECONDS", help="of an allocation")
    add("--deaths", type=int, default=36, help="of hosts")
    add("--outages", nargs="*", default=SITE_NAMES, choices=SITE_NAMES, metavar="SITE")
    add("--store-share", type=float, default=1 / 3, help="of the output, in all stores together")
    add("--name-format", default="127.0.0.{}", help="of the machines")
    add("--first-index", type=int, default=1, help="in their names")
    options = parser.parse_args()
    return int(options.function(options))


if __name__ == "__main__":
    sys.exit(main())
