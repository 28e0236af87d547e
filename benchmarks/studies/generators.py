"""Generates each benchmark study from a seed: its files, its testbed, and its expected results."""

import collections
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy

from .members import VALUE_LIMIT, Member, compute_grid, compute_value, sum_words
from .sites import CORE_COUNT, HOST_COUNT, SITES, Fault, Testbed

NOMINAL_SECONDS = 90  # About the list schedule's length at scale 1.
MAXIMUM_MEMBER_SECONDS = 16
STORM_COUNT, STORM_SIDE = 12, 128
PARTIAL_BYTES_PER_CELL = 10
THRESHOLDS = [0.125, 0.5, 1, 2]
TEMPORARY_FILE, TEMPORARY_ARRAY = ["grid=grid.npy,store=temporary"], ["depth=grid.npy,store=temporary"]


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + " }"
    return json.dumps(value)


class Study:
    def __init__(self, directory: Path, program: Path, seed: int, scale: float) -> None:
        self.directory, self.program, self.scale = directory, program, scale
        self.generator = numpy.random.default_rng(seed)
        self.text = 'table = "events.csv"\n'
        self.members: list[Member] = []
        self.row_counts: dict[str, int] = {}
        self.grid_sides: dict[str, int] = {}
        # Returns the expected variables of each summary.
        self.summaries: dict[str, Callable[[], dict[str, numpy.ndarray]]] = {}
        self.partial_sizes: dict[str, tuple[str, int]] = {}  # Each summary's stage, and its expected bytes.
        self.testbed = Testbed()
        self.store_share = 1 / 3  # Of the output, in all stores together.
        self.minimum_store_size = 0
        self.shape: dict[str, Any] = {}  # What the generator has drawn, for the report.
        self.hides_durations = False

    @property
    def output_bytes(self) -> int:
        return sum(4 * member.grid_side**2 for member in self.members)

    def scale_count(self, count: int) -> int:
        return max(2, round(count * self.scale))

    def draw_seconds(self, median: float, count: int) -> numpy.ndarray:
        """Draws from a lognormal distribution, in steps of 0.2 s."""
        seconds = self.generator.lognormal(numpy.log(median), 0.8, count).clip(0.2, MAXIMUM_MEMBER_SECONDS)
        return (seconds * 5).round() / 5

    def draw_keys(self, count: int) -> list[int]:
        return list(map(int, self.generator.integers(VALUE_LIMIT, size=count)))

    def draw_indices(self, limit: int, count: int) -> numpy.ndarray:
        """Draws from a Zipf distribution, so that most rows share a few indices."""
        weights = 1 / numpy.arange(1, limit + 1) ** 1.5
        return self.generator.choice(limit, count, p=weights / weights.sum())

    def write_storms(self) -> list[int]:
        """Returns the sum of each file's words."""
        grids = [compute_grid(key, STORM_SIDE) for key in self.draw_keys(STORM_COUNT)]
        (self.directory / "storms").mkdir()
        for index, grid in enumerate(grids):
            numpy.save(self.directory / f"storms/{index}.npy", grid)
        return list(map(sum_words, grids))

    def write_table(self, name: str, **columns: Any) -> None:
        for column, cells in columns.items():
            # With a unit, a duration is no number for the predictor.
            if self.hides_durations and isinstance(cells[0], float):
                columns[column] = [f"{seconds}s" for seconds in cells]
        rows = [list(columns), *zip(*columns.values(), strict=True)]
        (self.directory / name).write_text("".join(",".join(map(str, row)) + "\n" for row in rows))

    def add_table(self, kind: str, **keys: Any) -> None:
        self.text += f"[[{kind}]]\n" + "".join(
            f"{key} = {format_value(item)}\n" for key, item in keys.items()
        )

    def add_stage(
        self, name: str, row_count: int, seconds: str, grid_side: int, inputs: list[str], **keys: Any
    ) -> None:
        slowdowns = "".join(f",{site.name}={site.slowdown}" for site in SITES)
        command = [self.program, self.directory / "trace", slowdowns, name, seconds, grid_side, *inputs]
        keys["output_column"] = ["value=value.txt,shape=scalar"]
        self.add_table("stage", name=name, command=list(map(str, command)), **keys)
        self.row_counts[name], self.grid_sides[name] = row_count, grid_side

    def add_member(
        self,
        stage: str,
        row: int,
        seconds: float,
        inputs: list[int],
        dependencies: list[Member],
        **needs: int,
    ) -> Member:
        value = compute_value(inputs)
        self.members.append(Member(stage, row, seconds, value, self.grid_sides[stage], dependencies, **needs))
        return self.members[-1]

    def add_summary(self, name: str, field: str, **keys: Any) -> None:
        self.add_table("summary", name=name, field=field, **keys)
        stage = field.partition(".")[0]
        self.partial_sizes[name] = stage, PARTIAL_BYTES_PER_CELL * self.grid_sides[stage] ** 2

    def compute_transfer_seconds(self) -> dict[str, float]:
        """Returns, by stage, the time in which a link carries one partial of each of its summaries."""
        seconds: dict[str, float] = collections.defaultdict(float)
        for stage, size in self.partial_sizes.values():
            seconds[stage] += 8 * size / self.testbed.bits_per_second
        return seconds

    def add_largest(
        self, name: str, field: str, groups: list[list[Member]], group_count: int, **keys: Any
    ) -> None:
        """Adds a summary of the first and tenth of the groups' maxima. `groups` omits the empty ones."""
        ranks = [min(rank, group_count) for rank in (1, 10)]
        self.add_summary(name, field, **keys, missing_as=0, statistics=[], largest=ranks)

        def compute_variables() -> dict[str, numpy.ndarray]:
            maxima = [numpy.max([member.compute_grid() for member in group], axis=0) for group in groups]
            maxima += [numpy.zeros_like(maxima[0])] * (group_count - len(groups))
            return {"largest": numpy.sort(maxima, axis=0)[[-rank for rank in ranks]]}

        self.summaries[name] = compute_variables

    def add_statistics(self, name: str, field: str, members: list[Member]) -> None:
        """Adds a summary with all statistics and four thresholds, of a stage that skips no row."""
        self.add_summary(name, field, exceedance=THRESHOLDS)

        def compute_variables() -> dict[str, numpy.ndarray]:
            side = members[0].grid_side
            total, maximum = numpy.zeros((side, side)), numpy.zeros((side, side))
            counts = numpy.zeros((len(THRESHOLDS), side, side), int)
            for grid in map(Member.compute_grid, members):
                total += grid  # Exact, since each cell is a small multiple of 2**-20.
                maximum = numpy.maximum(maximum, grid)
                counts += grid > numpy.array(THRESHOLDS)[:, None, None]
            variables = {"sum": total, "mean": total / len(members), "maximum": maximum}
            return variables | {"exceedance_count": counts}

        self.summaries[name] = compute_variables

    def draw_fault_time(self, earliest_share: float, latest_share: float) -> float:
        return round(self.generator.uniform(earliest_share, latest_share) * NOMINAL_SECONDS * self.scale, 1)

    def add_faults(self) -> None:
        """Adds the loss of a host at each site for 15 s, and a cut of 12 s."""
        for site in SITES:
            host_index = int(self.generator.integers(HOST_COUNT))
            self.testbed.faults.append(
                Fault("host", site.name, self.draw_fault_time(0.15, 0.8), 15, host_index)
            )
        self.testbed.faults.append(Fault("cut", "legacy", self.draw_fault_time(0.2, 0.6), 12))

    def destroy_site(self, name: str) -> None:
        """Replaces the site's faults by its erasure at about half time."""
        destruction = Fault("site", name, self.draw_fault_time(0.4, 0.6))
        self.testbed.faults = [fault for fault in self.testbed.faults if fault.site != name] + [destruction]


def generate_selection(study: Study) -> None:
    """Four stages, with a selection in groups and return-period maps."""
    basin_count, year_count, year_size, selected_count = 4, study.scale_count(100), 12, 3
    count = year_count * year_size
    basin_keys, spinup_seconds = study.draw_keys(basin_count), study.draw_seconds(1, basin_count)
    study.write_table("basins.csv", basin=range(basin_count), key=basin_keys, seconds=spinup_seconds)
    keys, storm_sums = study.draw_keys(count), study.write_storms()
    basins, storms = study.draw_indices(basin_count, count), study.draw_indices(STORM_COUNT, count)
    medians = {"runoff": 0.6, "flood": 5, "loss": 0.8}
    seconds = {stage: study.draw_seconds(median, count) for stage, median in medians.items()}
    years = numpy.arange(count) // year_size
    study.write_table("events.csv", key=keys, basin=basins, storm=storms, year=years, **seconds)

    state = ["state=grid.npy,store=site"]
    study.add_stage("spinup", basin_count, "{seconds}", 256, ["{key}"], table="basins.csv", output_file=state)
    inputs, storm = ["{key}", "{spinup.state}", "storm.npy"], ["storms/{storm}.npy:storm.npy"]
    options: dict[str, Any] = {"join": {"spinup": "basin"}, "input": storm, "output_file": TEMPORARY_FILE}
    study.add_stage("runoff", count, "{runoff}", 64, inputs, **options)
    highest = {"count": selected_count, "by": ["runoff.value"], "group_by": "year"}
    study.add_stage(
        "flood", count, "{flood}", 320, ["{runoff.grid}"], highest=highest, output_array=TEMPORARY_ARRAY
    )
    study.add_stage("loss", count, "{loss}", 0, ["{flood.depth}"])

    spinups = [
        study.add_member("spinup", row, spinup_seconds[row], [key], []) for row, key in enumerate(basin_keys)
    ]
    state_sums = [spinup.sum_grid() for spinup in spinups]
    annual_floods = []
    for year in range(year_count):
        runoffs, floods = [], []
        for row in range(year * year_size, (year + 1) * year_size):
            sums = [keys[row], state_sums[basins[row]], storm_sums[storms[row]]]
            runoffs.append(
                study.add_member("runoff", row, seconds["runoff"][row], sums, [spinups[basins[row]]])
            )
        for runoff in sorted(runoffs, key=lambda member: -member.value)[:selected_count]:
            row = runoff.row
            floods.append(study.add_member("flood", row, seconds["flood"][row], [runoff.sum_grid()], runoffs))
            study.add_member("loss", row, seconds["loss"][row], [floods[-1].sum_grid()], floods[-1:])
        annual_floods.append(floods)
    study.add_largest("hazard", "flood.depth", annual_floods, year_count, maximum_by="year")
    study.add_faults()


def generate_resources(study: Study) -> None:
    """Members from one core to four nodes, a GPU stage at one site, and a conditional stage."""
    count, gpu_threshold, refine_threshold = study.scale_count(300), VALUE_LIMIT // 2, VALUE_LIMIT * 3 // 4
    keys, storm_sums, storms = (
        study.draw_keys(count),
        study.write_storms(),
        study.draw_indices(STORM_COUNT, count),
    )
    sizes = [(1, 1), (2, 1), (CORE_COUNT, 1), (CORE_COUNT, 2), (CORE_COUNT, 4)]
    cores, nodes = study.generator.choice(sizes, count, p=[0.6, 0.2, 0.12, 0.05, 0.03]).T.tolist()
    medians = {"runoff": 0.6, "flood": 2.4, "surrogate": 0.8, "refine": 3}
    seconds = {stage: study.draw_seconds(median, count) for stage, median in medians.items()}
    study.write_table("events.csv", key=keys, storm=storms, cores=cores, nodes=nodes, **seconds)

    storm = ["storms/{storm}.npy:storm.npy"]
    study.add_stage(
        "runoff", count, "{runoff}", 64, ["{key}", "storm.npy"], input=storm, output_file=TEMPORARY_FILE
    )
    options: dict[str, Any] = {"cores": "{cores}", "nodes": "{nodes}", "output_array": TEMPORARY_ARRAY}
    study.add_stage("flood", count, "{flood}", 256, ["{runoff.grid}"], **options)
    where = [f"flood.value>{gpu_threshold}"]
    study.add_stage("surrogate", count, "{surrogate}", 0, ["{flood.depth}"], where=where, gpus=1)
    where = [f"surrogate.value>{refine_threshold}"]
    study.add_stage("refine", count, "{refine}", 0, ["{runoff.grid}", "{surrogate.value}"], where=where)

    floods = []
    for row in range(count):
        runoff = study.add_member(
            "runoff", row, seconds["runoff"][row], [keys[row], storm_sums[storms[row]]], []
        )
        needs = {"core_count": cores[row], "node_count": nodes[row]}
        flood = study.add_member("flood", row, seconds["flood"][row], [runoff.sum_grid()], [runoff], **needs)
        floods.append(flood)
        if flood.value > gpu_threshold:
            surrogate = study.add_member(
                "surrogate", row, seconds["surrogate"][row], [flood.sum_grid()], [flood], gpu_count=1
            )
            if surrogate.value > refine_threshold:
                sums = [runoff.sum_grid(), surrogate.value]
                study.add_member("refine", row, seconds["refine"][row], sums, [runoff, surrogate])
    study.add_statistics("hazard", "flood.depth", floods)
    study.add_faults()


def generate_groups(study: Study) -> None:
    """Groups of members that are reduced to sums, while a site is destroyed."""
    group_count, group_size, sum_seconds = study.scale_count(100), 10, 0.6
    count = group_count * group_size
    keys, storm_sums, storms = (
        study.draw_keys(count),
        study.write_storms(),
        study.draw_indices(STORM_COUNT, count),
    )
    seconds, groups = study.draw_seconds(2, count), numpy.arange(count) // group_size
    study.write_table("events.csv", key=keys, storm=storms, group=groups, seconds=seconds)

    storm = ["storms/{storm}.npy:storm.npy"]
    study.add_stage(
        "event", count, "{seconds}", 256, ["{key}", "storm.npy"], input=storm, output_file=TEMPORARY_FILE
    )
    options: dict[str, Any] = {"group_by": "group", "output_array": TEMPORARY_ARRAY}
    study.add_stage("total", group_count, str(sum_seconds), 256, ["{event.grid}"], **options)

    totals = []
    for group in range(group_count):
        rows = range(group * group_size, (group + 1) * group_size)
        events = [
            study.add_member("event", row, seconds[row], [keys[row], storm_sums[storms[row]]], [])
            for row in rows
        ]
        totals.append(
            study.add_member("total", group, sum_seconds, [event.sum_grid() for event in events], events)
        )
    study.add_statistics("hazard", "total.depth", totals)
    study.add_faults()
    study.destroy_site("arm")


def generate_grids(study: Study) -> None:
    """One stage without faults, whose remote grids are 20 times what the links to the master carry."""
    count, side = study.scale_count(1600), 448
    keys, seconds = study.draw_keys(count), study.draw_seconds(1.6, count)
    study.write_table("events.csv", key=keys, seconds=seconds)
    study.add_stage("flood", count, "{seconds}", side, ["{key}"], output_array=TEMPORARY_ARRAY)
    floods = [study.add_member("flood", row, seconds[row], [key], []) for row, key in enumerate(keys)]
    study.add_statistics("hazard", "flood.depth", floods)
    site_rate = (
        HOST_COUNT * CORE_COUNT * numpy.mean([1 / site.slowdown for site in SITES[1:]]) / seconds.mean()
    )
    study.testbed = Testbed(bits_per_second=round(site_rate * 32 * side**2 / 20), has_allocations=False)


GENERATORS = {
    "selection": generate_selection,
    "resources": generate_resources,
    "groups": generate_groups,
    "grids": generate_grids,
}
