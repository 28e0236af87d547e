"""The basin study's members as arrays, and its files. Both follow from the plan."""

import dataclasses
import functools
import subprocess
from pathlib import Path
from typing import Any

import numpy

from ..generators import TEMPORARY_ARRAY, TEMPORARY_FILE, THRESHOLDS, Study
from ..members import VALUE_LIMIT, compute_grid, compute_value, mix_bits, sum_words
from ..sites import SITES
from .plan import Plan

STAGES = ["spinup", "runoff", "flood", "loss"]
BASIN_COUNT, YEAR_SIZE, SELECTED_COUNT = 40, 100, 15
STATE_SIDE, RUNOFF_SIDE = 32, 32
RANKS = [1, 10]
# The median times, before they are scaled to Plan.work_seconds.
MEDIAN_SECONDS = {"spinup": 1, "runoff": 1.5, "flood": 10, "loss": 1}
SIGMA, LONGEST_RATIO = 0.8, 6


@dataclasses.dataclass(frozen=True)
class Size:
    """What a member needs on each of its nodes."""

    core_count: int = 1
    gibibytes: int = 0
    gpu_count: int = 0
    node_count: int = 1

    @functools.cached_property
    def amounts(self) -> tuple[int, int, int]:
        return self.core_count, self.gibibytes, self.gpu_count

    def fit_host(self, host_core_count: int) -> "Size":
        """A host with fewer than 32 cores has members with proportionally fewer."""
        return dataclasses.replace(self, core_count=max(self.core_count * host_core_count // 32, 1))


# The share of each, in the order of the list schedule.
FLOOD_SIZES = {
    Size(4, 16, gpu_count=1): 0.02,
    Size(8, 96): 0.02,
    Size(1, 2): 0.22,
    Size(4, 14): 0.3,
    Size(8, 28): 0.25,
    Size(32, 96, node_count=4): 0.01,
    Size(32, 96, node_count=2): 0.03,
    Size(32, 96): 0.15,
}


@dataclasses.dataclass
class Basin:
    plan: Plan
    basin_keys: numpy.ndarray
    keys: numpy.ndarray
    basins: numpy.ndarray
    size_indices: numpy.ndarray  # In FLOOD_SIZES.
    seconds: dict[str, numpy.ndarray]  # By stage and row, at a site without slowdown.

    @property
    def grid_sides(self) -> dict[str, int]:
        return {"spinup": STATE_SIDE, "runoff": RUNOFF_SIDE, "flood": self.plan.grid_side, "loss": 0}

    @functools.cached_property
    def flood_needs(self) -> dict[str, numpy.ndarray]:
        """Has a column for each field of Size."""
        sizes = [dataclasses.astuple(size.fit_host(self.plan.worker_count)) for size in FLOOD_SIZES]
        return dict(
            zip(["cores", "memory", "gpus", "nodes"], numpy.array(sizes)[self.size_indices].T, strict=True)
        )

    @functools.cached_property
    def cores(self) -> numpy.ndarray:
        """Of the stage flood, on all nodes."""
        return self.flood_needs["cores"] * self.flood_needs["nodes"]

    @functools.cached_property
    def spinup_values(self) -> list[int]:
        return [compute_value([int(key)]) for key in self.basin_keys]

    @functools.cached_property
    def runoff_values(self) -> numpy.ndarray:
        state_sums = numpy.array([sum_words(compute_grid(value, STATE_SIDE)) for value in self.spinup_values])
        return (mix_bits((1 + self.keys + state_sums[self.basins]).astype(numpy.uint64)) >> 33).astype(int)

    @functools.cached_property
    def selected_rows(self) -> numpy.ndarray:
        """Has a row of SELECTED_COUNT events for each year."""
        order = numpy.argsort(-self.runoff_values.reshape(-1, YEAR_SIZE), kind="stable")[:, :SELECTED_COUNT]
        return order + YEAR_SIZE * numpy.arange(len(order))[:, None]

    def list_rows(self, stage: str) -> numpy.ndarray:
        """Returns those that are not skipped."""
        is_selected = stage in ("flood", "loss")
        return self.selected_rows.ravel() if is_selected else numpy.arange(len(self.seconds[stage]))

    def get_core_counts(self, stage: str) -> numpy.ndarray:
        return self.cores if stage == "flood" else numpy.ones(len(self.seconds[stage]), int)

    def sum_core_seconds(self, stage: str) -> float:
        return float((self.seconds[stage] * self.get_core_counts(stage))[self.list_rows(stage)].sum())


def generate_basin(plan: Plan) -> Basin:
    generator, count = numpy.random.default_rng(plan.seed), plan.event_count
    basin_weights = 1 / numpy.arange(1, BASIN_COUNT + 1) ** 1.5
    basin = Basin(
        plan,
        basin_keys=generator.integers(VALUE_LIMIT, size=BASIN_COUNT),
        keys=generator.integers(VALUE_LIMIT, size=count),
        basins=generator.choice(BASIN_COUNT, count, p=basin_weights / basin_weights.sum()),
        size_indices=generator.choice(len(FLOOD_SIZES), count, p=list(FLOOD_SIZES.values())),
        seconds={},
    )
    for stage, median in MEDIAN_SECONDS.items():
        ratios = generator.lognormal(0, SIGMA, BASIN_COUNT if stage == "spinup" else count)
        basin.seconds[stage] = median * ratios.clip(max=LONGEST_RATIO)
    speed = sum(plan.count_cores(site.name) / site.slowdown for site in SITES)
    factor = plan.work_seconds * speed / sum(map(basin.sum_core_seconds, STAGES))
    basin.seconds = {stage: (factor * seconds).round(3) for stage, seconds in basin.seconds.items()}
    return basin


def count_output_bytes(basin: Basin) -> int:
    return sum(4 * side**2 * len(basin.list_rows(stage)) for stage, side in basin.grid_sides.items())


def write_study(basin: Basin, directory: Path, scratch_directory: Path) -> None:
    """Each machine's members append to the file `trace` in its `scratch_directory`."""
    program, count, seconds = directory / "study_member", basin.plan.event_count, basin.seconds
    subprocess.run(["cc", "-O2", Path(__file__).parents[1] / "study_member.c", "-o", program], check=True)
    tables = Study(directory, program, 0, 1)
    tables.write_table(
        "basins.csv", basin=range(BASIN_COUNT), key=basin.basin_keys, seconds=seconds["spinup"]
    )
    columns = {"key": basin.keys, "basin": basin.basins, "year": numpy.arange(count) // YEAR_SIZE}
    columns |= basin.flood_needs | {stage: seconds[stage] for stage in STAGES[1:]}
    tables.write_table("events.csv", **{name: column.tolist() for name, column in columns.items()})

    study = Study(scratch_directory, program, 0, 1)
    options: dict[str, Any] = {"table": "basins.csv", "output_file": ["state=grid.npy,store=site"]}
    study.add_stage("spinup", BASIN_COUNT, "{seconds}", STATE_SIDE, ["{key}"], **options)
    options = {"join": {"spinup": "basin"}, "output_file": TEMPORARY_FILE}
    study.add_stage("runoff", count, "{runoff}", RUNOFF_SIDE, ["{key}", "{spinup.state}"], **options)
    highest = {"count": SELECTED_COUNT, "by": ["runoff.value"], "group_by": "year"}
    options = {"highest": highest, "output_array": TEMPORARY_ARRAY}
    options |= {"cores": "{cores}", "memory": "{memory}GiB", "gpus": "{gpus}", "nodes": "{nodes}"}
    study.add_stage("flood", count, "{flood}", basin.plan.grid_side, ["{runoff.grid}"], **options)
    study.add_stage("loss", count, "{loss}", 0, ["{flood.depth}"])
    options = {"statistics": ["sum"], "exceedance": THRESHOLDS, "largest": RANKS}
    study.add_table("summary", name="hazard", field="flood.depth", maximum_by="year", missing_as=0, **options)
    (directory / "study.toml").write_text(study.text)


def format_configuration(plan: Plan, scratch_directory: Path) -> str:
    """Manual sites cannot be replica_sites, so the job has no master during the outage of its site."""
    text = f'ignored_paths = ["{scratch_directory}/trace"]\nlog_replicas = 0\n'
    for site in SITES:
        names = {machine.role: machine.name for machine in plan.machines if machine.site == site.name}
        if "master" in names:
            text = f'master_host = "{names["master"]}"\n' + text
        text += f'[[site]]\nname = "{site.name}"\nabi = "{site.abi}"\nlauncher = "manual"\nworkers = 0\n'
        text += f'hosts = ["{names["gateway"]}"]\nstore_size = "{plan.store_size}B"\n'
    return text
