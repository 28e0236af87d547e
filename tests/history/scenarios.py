"""Derives a job and its faults from a seed, runs it, and returns its history."""

import itertools
import random
import re

from harness import wait_until

from history.fault_injector import FaultInjector
from history.record import History
from history.value_model import ABIS

WORKERS_PER_SITE = 3
REISSUE_TIMEOUT = 3
MAX_ATTEMPTS = 3
GENERATION_END_TAG = 3
REISSUE_TABLE = {
    "stateless_workers": True,
    "task_tags": [1],
    "result_tags": [2],
    "task_messages": 2,
    "result_messages": 2,
}

# The weights of each fault. `delays` lose no state, so they must cost no death and almost no execution.
DELAYS = {
    ("pause", "master"): 2,
    ("pause", "gateway"): 3,
    ("pause", "replica"): 1,
    ("delay", "link"): 2,
    ("reset", "link"): 3,
}
CUTS = {("cut", "link"): 3, ("flap", "link"): 2, ("reset", "link"): 2, ("delay", "link"): 1}
WORKER_FAULTS = {("kill", "worker"): 6, ("pause", "worker"): 2, ("drain", "worker"): 2}
GATEWAY_FAULTS = {("kill", "gateway"): 4, ("drain", "gateway"): 1, ("kill", "gateways"): 1}
CRASHES = {("kill", "master"): 3, ("kill", "replica"): 2, ("kill_launcher", "job"): 0.5}
DISK_FAULTS = {
    (action, role): weight
    for action, weight in [("empty_disk", 2), ("old_disk", 4)]
    for role in ("master", "replica", "gateway")
} | {("damaged_disk", "master"): 2, ("damaged_disk", "replica"): 2}
OUTAGES = {
    ("kill", "supervisor"): 0.5,
    ("kill", "site"): 1,
    ("drain", "site"): 1,
    ("kill", "agent"): 1,
    ("interrupt", "job"): 0.5,
    ("kill_all", "job"): 0.5,
}
ENSEMBLE_PROFILES = {
    "delays": DELAYS,
    "workers": WORKER_FAULTS | CUTS,
    "crashes": DELAYS | CUTS | WORKER_FAULTS | GATEWAY_FAULTS | CRASHES,
    "disks": DELAYS | CRASHES | DISK_FAULTS,
    "everything": DELAYS | CUTS | WORKER_FAULTS | GATEWAY_FAULTS | CRASHES | DISK_FAULTS | OUTAGES,
}
MESSAGE_FAULTS = CUTS | GATEWAY_FAULTS | {("pause", "gateway"): 3, ("pause", "worker"): 1}


def write_configuration(workspace, generator, **settings):
    """Returns the path and the site names, the master's first. A site is named for its ABI."""
    names = [generator.choice(["ppc32", "ppc32", "arm32", "i686"])]
    names += generator.sample(["x86_64", "aarch64", "s390x"], 2)
    generator.shuffle(names)
    sites = [
        {
            "name": name,
            "abi": ABIS[name][0],
            "workers": WORKERS_PER_SITE,
            "gateways": generator.choice([1, 2, 2, 2, 3]),
            "transport": generator.choice(["tcp", "shm"]),
        }
        for name in names
    ]
    emulate = {"bandwidth": "40Mbit/s", "delay": generator.choice(["5ms", "40ms", "80ms"])}
    links = [{"sites": pair, "emulate": emulate} for pair in itertools.combinations(names, 2)]
    (workspace.directory / "history").mkdir()
    return workspace.write_configuration(sites, links, **settings), names


def finish_run(injector):
    exit_status = injector.job.process.wait(180)
    status = injector.job.get_status()
    injector.record_event(
        "exit", exit_status=exit_status, status=status, output=injector.job.read_output()[-2000:]
    )


def run_ensemble_scenario(workspace, client, seed, duration):
    """Runs an ensemble of about `duration` seconds of work. The seed modulo five selects the profile."""
    generator = random.Random(seed)
    profile = list(ENSEMBLE_PROFILES)[seed % len(ENSEMBLE_PROFILES)]
    weights = ENSEMBLE_PROFILES[profile]
    has_replicas = ("old_disk", "master") in weights or generator.random() < 0.5
    configuration, site_names = write_configuration(
        workspace,
        generator,
        reissue_timeout=f"{REISSUE_TIMEOUT}s",
        max_attempts=MAX_ATTEMPTS,
        log_replicas=2 if has_replicas else 0,
        site_autonomy="1h" if profile == "delays" else generator.choice(["1h", "1h", "2s"]),
        spool_size=generator.choice(["1GiB", "1GiB", "4MiB"]),
    )
    unit_microseconds = generator.choice([8000, 30000, 60000])
    round_count = generator.choice([1, 1, 3])
    worker_count = WORKERS_PER_SITE * len(site_names)
    unit_count = int(duration * 1e6 * worker_count / unit_microseconds) // round_count * round_count
    has_wide_inputs = ABIS[site_names[0]][1] == 64
    has_failures = profile != "delays" and generator.random() < 0.6
    arguments = [seed, unit_count, round_count, unit_microseconds, int(has_wide_inputs), int(has_failures)]

    def start_job():
        return workspace.start_job(client, "run", *arguments, configuration=configuration)

    def read_results():
        workspace.run_command(client, "read", "output")

    injector = FaultInjector(workspace, start_job, site_names, generator, 1.7 * REISSUE_TIMEOUT)
    injector.record_event(
        "scenario",
        profile=profile,
        site_names=site_names,
        unit_count=unit_count,
        worker_count=worker_count,
        reissue_timeout=REISSUE_TIMEOUT,
        max_attempts=MAX_ATTEMPTS,
    )
    injector.job.wait_for_saved_count(1)
    injector.inject_faults(weights | {(read_results, None): 1.5}, 2 * duration)
    finish_run(injector)
    for name in site_names:
        log = (injector.job.output_directory / f"logs/{name}.log").read_text()
        for rank in set(re.findall(r"rank (\d+) is silent towards every gateway", log)):
            injector.record_event("verdict", site=name, rank=int(rank))
    read_results()
    injector.record_event("verify", exit_status=injector.job.verify_results(None).returncode)
    return History(workspace.directory / "history")


def run_message_scenario(workspace, client, seed, duration):
    """Runs MPI traffic for `duration` seconds. With an odd seed, a rank is killed halfway."""
    generator = random.Random(seed)
    configuration, site_names = write_configuration(workspace, generator)
    injector = FaultInjector(
        workspace,
        lambda: workspace.start_job(client, seed, configuration=configuration),
        site_names,
        generator,
        2,
    )
    rank_count = WORKERS_PER_SITE * len(site_names) + 1
    injector.record_event("scenario", rank_count=rank_count)
    wait_until(lambda: len(list(workspace.directory.glob("history/*-*"))) == rank_count)
    injector.inject_faults(MESSAGE_FAULTS, duration / 2)
    if seed % 2:
        injector.apply_fault("cut", "link")
        injector.apply_fault("kill", "worker")
    injector.inject_faults(MESSAGE_FAULTS, duration / 2)
    workspace.write_file("stop", "")
    injector.inject_faults(MESSAGE_FAULTS, 2)
    finish_run(injector)
    return History(workspace.directory / "history")


def run_reissue_scenario(workspace, client, seed, duration, is_stateless=True):
    """Runs a master-worker program with [mpi_reissue]. With an even seed, only workers have faults."""
    generator = random.Random(seed)
    table = REISSUE_TABLE | {"stateless_workers": is_stateless}
    if generator.random() < 0.5:
        table |= {"persistent_tags": [GENERATION_END_TAG], "persistent_broadcasts": True}
    elif is_stateless:
        table |= {"stop_tags": [GENERATION_END_TAG]}
    configuration, site_names = write_configuration(
        workspace,
        generator,
        reissue_timeout=f"{REISSUE_TIMEOUT}s",
        # Random kills can hit one rank three times before it makes progress, which would rightly end the job.
        max_attempts=100,
        mpi_reissue=table,
    )
    injector = FaultInjector(
        workspace,
        lambda: workspace.start_job(client, seed, configuration=configuration),
        site_names,
        generator,
        1.7 * REISSUE_TIMEOUT,
    )
    injector.record_event("scenario", reissue_timeout=REISSUE_TIMEOUT)
    wait_until(lambda: History(workspace.directory / "history").select("answer"))
    weights = WORKER_FAULTS | (CUTS | GATEWAY_FAULTS | {("pause", "gateway"): 2} if seed % 2 else {})
    injector.inject_faults(weights, duration)
    workspace.write_file("stop", "")
    injector.inject_faults(weights, 2)
    finish_run(injector)
    return History(workspace.directory / "history")
