"""Runs mixes of cores and memory at one site, alternately with metacomm and TaskVine. The members sleep.

Run it with a Python that has TaskVine, and with metacomm and vine_worker on PATH.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import random
import shlex
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from ndcctools import taskvine

from .resource_mix import CORE_COUNT, MEMBERS

MEMORY_GIB = 32  # Of each host.
# Arguments: the trace, the row and the seconds. It appends the row, its host, its start and its end.
MEMBER_SCRIPT = 'start=$EPOCHREALTIME; sleep "$2"; echo "$1 $METACOMM_HOST $start $EPOCHREALTIME" >>"$0"'


@dataclasses.dataclass(frozen=True)
class Member:
    core_count: int
    memory_gib: int
    seconds: float

    @property
    def host_share(self) -> float:
        return max(self.core_count / CORE_COUNT, self.memory_gib / MEMORY_GIB)


PRIORITIES: dict[str, Callable[[Member], int]] = {
    "default": lambda member: 0,
    "largest": lambda member: round(1000 * member.host_share),
    "longest": lambda member: round(1000 * member.seconds),
    "area": lambda member: round(1000 * member.host_share * member.seconds),
}


def generate_mix(name: str, seed: int) -> tuple[int, list[Member]]:
    """Returns the count of hosts, and the members."""
    if name == "fixed":
        return 1, [Member(core_count, 1, seconds) for core_count, seconds in MEMBERS]
    generator, members = random.Random(seed), []
    for _ in range(400):
        core_count = generator.choices([1, 2, 4, 8, 16], [60, 20, 12, 5, 3])[0]
        memory_gib = min(MEMORY_GIB, core_count * generator.choices([1, 2, 8], [60, 30, 10])[0])
        members.append(Member(core_count, memory_gib, round(min(25, generator.lognormvariate(0.5, 1)), 2)))
    return 4, members


def run_metacomm(host_count: int, members: list[Member], order: str, command: list[str]) -> None:
    rows = "".join(
        f"{row},{member.core_count},{member.memory_gib},{member.seconds},{PRIORITIES[order](member)}\n"
        for row, member in enumerate(members)
    )
    Path("members.csv").write_text("row,cores,memory,seconds,priority\n" + rows)
    Path("job.toml").write_text(
        f'ignored_paths = ["{command[-1]}"]\n[[site]]\nname = "campus"\n'
        f'emulate_hosts = {{ count = {host_count}, cores = {CORE_COUNT}, memory = "{MEMORY_GIB}GiB" }}\n'
    )
    options = ["--config", "job.toml", "--output", "results", "--table", "members.csv"]
    options += ["--cores", "{cores}", "--memory", "{memory}GiB"]
    options += [] if order == "default" else ["--priority", "{priority}"]
    subprocess.run(["metacomm", "run", "--quiet", *options, "--", *command, "{row}", "{seconds}"], check=True)


def run_taskvine(
    host_count: int, members: list[Member], order: str, command: list[str], cleanup: contextlib.ExitStack
) -> None:
    manager = cleanup.enter_context(taskvine.Manager(port=0))
    manager.tune("proportional-resources", 0)
    manager.tune("attempt-schedule-depth", len(members))
    for index in range(host_count):
        options = (
            f"--cores {CORE_COUNT} --gpus 0 --memory {1024 * MEMORY_GIB} --disk 4000 --workspace w{index}"
        )
        worker = subprocess.Popen(
            ["vine_worker", *options.split(), "127.0.0.1", str(manager.port)],
            env=os.environ | {"METACOMM_HOST": f"campus-{index}", "CATALOG_HOST": "127.0.0.1"},
            stdout=subprocess.DEVNULL,
        )
        cleanup.enter_context(worker)
        cleanup.callback(worker.terminate)
    for row, member in enumerate(members):
        task = taskvine.Task("exec " + shlex.join([*command, str(row), str(member.seconds)]))
        task.set_cores(member.core_count)
        task.set_memory(1024 * member.memory_gib)
        task.set_disk(10)
        task.set_priority(PRIORITIES[order](member))
        manager.submit(task)
    while not manager.empty():
        if (task := manager.wait(5)) and not task.successful():
            raise RuntimeError(f"{task.command}: {task.result}")


def verify_trace(members: list[Member]) -> tuple[float, float]:
    """Requires that every member ran and no host was oversubscribed. Returns the first start and last end."""
    events = []
    for line in Path("trace").read_text().splitlines():
        row, host, start_time, end_time = line.split()
        events += [(float(start_time), 1, host, int(row)), (float(end_time), -1, host, int(row))]
    if {event[3] for event in events} != set(range(len(members))):
        raise RuntimeError("a member is missing from the trace")
    usages: dict[str, tuple[int, int]] = {}
    for _, sign, host, index in sorted(events):
        core_count, memory_gib = usages.get(host, (0, 0))
        usages[host] = (
            core_count + sign * members[index].core_count,
            memory_gib + sign * members[index].memory_gib,
        )
        if usages[host][0] > CORE_COUNT or usages[host][1] > MEMORY_GIB:
            raise RuntimeError(f"host {host} ran members with {usages[host]} cores and GiB")
    return min(events)[0], max(events)[0]


def measure_run(contender: str, host_count: int, members: list[Member]) -> dict[str, float]:
    system, _, order = contender.partition("-")
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.chdir(directory),
        contextlib.ExitStack() as cleanup,
    ):
        command = ["bash", "-c", MEMBER_SCRIPT, f"{directory}/trace"]
        start_time = time.time()
        if system == "metacomm":
            run_metacomm(host_count, members, order, command)
        else:
            run_taskvine(host_count, members, order, command, cleanup)
        end_time = time.time()
        first_start_time, last_end_time = verify_trace(members)
    bound_seconds = max(
        sum(member.core_count * member.seconds for member in members) / (CORE_COUNT * host_count),
        sum(member.memory_gib * member.seconds for member in members) / (MEMORY_GIB * host_count),
        *(member.seconds for member in members),
    )
    return {
        "run_seconds": end_time - start_time,
        "seconds_before_first_member": first_start_time - start_time,
        "seconds_after_last_member": end_time - last_end_time,
        "bound_seconds": bound_seconds,
        "load_average": os.getloadavg()[0],
    }


def main() -> None:
    contenders = [f"{system}-{order}" for system in ("metacomm", "taskvine") for order in PRIORITIES]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mix", choices=["fixed", "random"])
    parser.add_argument("--contenders", nargs="+", choices=contenders, default=contenders)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    options = parser.parse_args()
    for seed in options.seeds:
        for contender in options.contenders:
            figures = measure_run(contender, *generate_mix(options.mix, seed))
            labels = {"mix": options.mix, "contender": contender, "seed": seed}
            print(json.dumps(labels | {name: round(value, 2) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
