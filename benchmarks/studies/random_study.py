"""Draws a study of any shape from a seed. docs/benchmarks.md has the ranges."""

import dataclasses
from typing import Any

import numpy

from .generators import NOMINAL_SECONDS, STORM_COUNT, TEMPORARY_ARRAY, TEMPORARY_FILE, Study
from .members import VALUE_LIMIT, Member
from .sites import CORE_COUNT, HOST_COUNT, SITES

SITE_CORE_COUNT = HOST_COUNT * CORE_COUNT
CORE_RATE = sum(SITE_CORE_COUNT / site.slowdown for site in SITES)
MEAN_TO_MEDIAN_RATIO = 1.35  # Of Study.draw_seconds.
MAXIMUM_ROW_COUNT, MAXIMUM_MEDIAN_SECONDS = 2000, 5
MAXIMUM_GPU_WEIGHT = 0.05  # Of all work, which keeps the GPUs busy for 60% of the time.
MINIMUM_BITS_PER_SECOND = 2_000_000
BASIN_COUNT, STATE_SIDE = 4, 256
# The cores on each node and the nodes of a stage with mixed resources, and their probabilities.
MEMBER_SIZES = {(1, 1): 0.6, (2, 1): 0.22, (CORE_COUNT, 1): 0.14, (CORE_COUNT, 2): 0.04}
RESOURCE_OPTIONS: dict[str, dict[str, Any]] = {
    "none": {},
    "mixed": {"cores": "{cores}", "nodes": "{nodes}"},
    "gpu": {"gpus": 1},
}


@dataclasses.dataclass
class StageShape:
    name: str
    kind: str  # "all", "where", "highest" or "group".
    sources: list["StageShape"]  # It reads the grid of each. The first is the previous stage.
    passing_share: float  # Of the rows that `sources` leave.
    member_share: float  # Its expected members for each row of the table.
    resources: str  # "none", "mixed" or "gpu".
    weight: float  # Its share of the work, before normalization.
    grid_side: int
    summary_count: int = 0
    members: dict[int, Member] = dataclasses.field(default_factory=dict)  # By row.

    @property
    def field(self) -> str:
        return f"{self.name}.{'depth' if self.summary_count else 'grid'}"


def draw_choice(study: Study, probabilities: dict[Any, float]) -> Any:
    return list(probabilities)[study.generator.choice(len(probabilities), p=list(probabilities.values()))]


def draw_log_uniform(study: Study, low: float, high: float) -> float:
    return float(numpy.exp(study.generator.uniform(numpy.log(low), numpy.log(high))))


def draw_stages(study: Study, group_size: int) -> list[StageShape]:
    generator, stage_count = study.generator, int(study.generator.integers(1, 6))
    stages: list[StageShape] = []
    for index in range(stage_count):
        kind = draw_choice(study, {"all": 0.6, "where": 0.2, "highest": 0.2}) if stages else "all"
        if stages and index == stage_count - 1 and generator.random() < 0.35:
            kind = "group"
        source_count = draw_choice(study, {1: 0.5, 2: 0.3, 3: 0.2})
        passing_share = generator.uniform(0.25, 0.75) if kind in ("where", "highest") else 1
        member_share = passing_share * (stages[-1].member_share if stages else 1)
        resources = draw_choice(study, {"none": 0.7, "mixed": 0.2, "gpu": 0.1}) if stages else "none"
        stages.append(
            StageShape(
                name=f"stage{index}",
                kind=kind,
                sources=stages[::-1][:source_count],
                passing_share=passing_share,
                member_share=1 / group_size if kind == "group" else member_share,
                resources="none" if kind == "group" else resources,
                weight=generator.exponential(member_share) / (group_size if kind == "group" else 1),
                grid_side=round(draw_log_uniform(study, 48, 384)),
            )
        )
    for _ in range(draw_choice(study, {0: 0.15, 1: 0.45, 2: 0.25, 3: 0.15})):
        stages[-1 if generator.random() < 0.5 else generator.integers(stage_count)].summary_count += 1
    if stages[-1].summary_count == 0:
        stages[-1].grid_side = 0
    gpu_stages = [stage for stage in stages if stage.resources == "gpu"]
    other_weight = sum(stage.weight for stage in stages if stage.resources != "gpu")
    for stage in gpu_stages:
        stage.weight = min(stage.weight, MAXIMUM_GPU_WEIGHT * other_weight / len(gpu_stages))
    return stages


def compute_median_seconds(stages: list[StageShape], work_seconds: float) -> list[float]:
    """Returns each stage's median duration if the table had one row."""
    mixed_core_count = sum(cores * nodes * share for (cores, nodes), share in MEMBER_SIZES.items())
    seconds_per_weight = work_seconds / sum(stage.weight for stage in stages) / MEAN_TO_MEDIAN_RATIO
    return [
        seconds_per_weight
        * stage.weight
        / stage.member_share
        / (mixed_core_count if stage.resources == "mixed" else 1)
        for stage in stages
    ]


def add_row_stage(study: Study, stage: StageShape, columns: dict[str, Any], options: dict[str, Any]) -> None:
    """Adds a stage that reads earlier ones and has no group_by."""
    previous, row_count = stage.sources[0], len(columns["key"])
    deciders: dict[int, list[Member]] = {row: [] for row in previous.members}  # By selected row.
    if stage.kind == "where":
        threshold = round(VALUE_LIMIT * (1 - stage.passing_share))
        options["where"] = [f"{previous.name}.value>{threshold}"]
        deciders = {row: [] for row, member in previous.members.items() if member.value > threshold}
    elif stage.kind == "highest":
        count = max(round(stage.member_share * row_count / (columns["group"][-1] + 1)), 1)
        options["highest"] = {"count": count, "by": [f"{previous.name}.value"], "group_by": "group"}
        deciders = {
            member.row: candidates
            for candidates in split_groups(previous, columns).values()
            for member in sorted(candidates, key=lambda member: -member.value)[:count]
        }
    options |= RESOURCE_OPTIONS[stage.resources]
    inputs = [f"{{{source.field}}}" for source in stage.sources]
    study.add_stage(stage.name, row_count, f"{{{stage.name}_seconds}}", stage.grid_side, inputs, **options)
    for row in sorted(deciders):
        needs = {"gpu_count": int(stage.resources == "gpu")}
        if stage.resources == "mixed":
            needs |= {"core_count": columns["cores"][row], "node_count": columns["nodes"][row]}
        sources = [source.members[row] for source in stage.sources]
        seconds, sums = columns[f"{stage.name}_seconds"][row], [source.sum_grid() for source in sources]
        stage.members[row] = study.add_member(
            stage.name, row, seconds, sums, sources + deciders[row], **needs
        )


def split_groups(stage: StageShape, columns: dict[str, Any]) -> dict[int, list[Member]]:
    groups: dict[int, list[Member]] = {}
    for row, member in stage.members.items():
        groups.setdefault(int(columns["group"][row]), []).append(member)
    return groups


def add_group_stage(
    study: Study, stage: StageShape, columns: dict[str, Any], options: dict[str, Any]
) -> None:
    seconds, group_count = (
        float(numpy.median(columns[f"{stage.name}_seconds"])),
        int(columns["group"][-1]) + 1,
    )
    inputs = [f"{{{source.field}}}" for source in stage.sources]
    study.add_stage(
        stage.name, group_count, str(seconds), stage.grid_side, inputs, group_by="group", **options
    )
    for group, members in split_groups(stage.sources[0], columns).items():
        sources = [source.members[member.row] for source in stage.sources for member in members]
        stage.members[group] = study.add_member(
            stage.name, group, seconds, [source.sum_grid() for source in sources], sources
        )


def add_first_stage(
    study: Study, stage: StageShape, columns: dict[str, Any], options: dict[str, Any]
) -> None:
    """Each row reads a storm's file and, in a third of the studies, the kept state of a basin's spin-up."""
    inputs, storm_sums, spinups = ["{key}", "storm.npy"], study.write_storms(), []
    if study.generator.random() < 1 / 3:
        keys, seconds = study.draw_keys(BASIN_COUNT), study.draw_seconds(1, BASIN_COUNT)
        study.write_table("basins.csv", basin=range(BASIN_COUNT), key=keys, seconds=seconds)
        state = ["state=grid.npy,store=site"]
        study.add_stage(
            "spinup", BASIN_COUNT, "{seconds}", STATE_SIDE, ["{key}"], table="basins.csv", output_file=state
        )
        spinups = [study.add_member("spinup", row, seconds[row], [key], []) for row, key in enumerate(keys)]
        inputs.append("{spinup.state}")
        options["join"] = {"spinup": "basin"}
    state_sums, durations = [spinup.sum_grid() for spinup in spinups], columns[f"{stage.name}_seconds"]
    options["input"] = ["storms/{storm}.npy:storm.npy"]
    study.add_stage(
        stage.name, len(durations), f"{{{stage.name}_seconds}}", stage.grid_side, inputs, **options
    )
    for row, basin in enumerate(columns["basin"]):
        sums = [columns["key"][row], storm_sums[columns["storm"][row]], *state_sums[basin : basin + 1]]
        stage.members[row] = study.add_member(
            stage.name, row, durations[row], sums, spinups[basin : basin + 1]
        )


def add_summaries(study: Study, stage: StageShape, columns: dict[str, Any]) -> None:
    members, row_count = list(stage.members.values()), study.row_counts[stage.name]
    for index in range(stage.summary_count):
        name = f"{stage.name}_map{index}"
        if len(members) == row_count and study.generator.random() < 0.6:
            study.add_statistics(name, stage.field, members)
        elif stage.kind == "group":
            study.add_largest(name, stage.field, [[member] for member in members], row_count)
        else:
            groups = list(split_groups(stage, columns).values())
            study.add_largest(name, stage.field, groups, int(columns["group"][-1]) + 1, maximum_by="group")


def draw_testbed(study: Study, stages: list[StageShape], group_size: int) -> None:
    testbed, faults = study.testbed, draw_choice(study, {"none": 0.3, "hosts": 0.5, "site": 0.2})
    testbed.has_allocations = study.generator.random() < 0.5
    if faults != "none":
        study.add_faults()
    if faults == "site":
        study.destroy_site("legacy" if any(stage.resources == "gpu" for stage in stages) else "arm")
    partial_size = sum(size for _, size in study.partial_sizes.values())
    largest_grid_size = 4 * max(study.grid_sides.values()) ** 2
    transfer_seconds = draw_log_uniform(study, 0.3, 10)
    testbed.bits_per_second = max(
        round(8 * max(partial_size, largest_grid_size) / transfer_seconds), MINIMUM_BITS_PER_SECOND
    )
    # docs/summaries.md asks for four partials, and two members' fields for each worker. An array that a later
    # stage names is stored twice. A group's reader needs the fields of all its rows.
    sizes = [
        4 * stage.grid_side**2 * (2 if stage.summary_count and stage is not stages[-1] else 1)
        for stage in stages
    ]
    minimum_size = max(4 * partial_size, 2 * SITE_CORE_COUNT * max(sizes), 2 * group_size * sum(sizes))
    study.minimum_store_size = minimum_size + BASIN_COUNT * 4 * STATE_SIDE**2
    study.store_share = draw_log_uniform(study, 0.1, 2)
    study.shape |= {
        "faults": faults,
        "has_allocations": testbed.has_allocations,
        "transfer_seconds": round(8 * partial_size / testbed.bits_per_second, 1),
    }


def generate_random_study(study: Study) -> None:
    generator = study.generator
    study.scale *= draw_log_uniform(study, 1, 2)
    group_size = round(draw_log_uniform(study, 4, 24))
    stages = draw_stages(study, group_size)
    medians = compute_median_seconds(stages, CORE_RATE * NOMINAL_SECONDS * study.scale)
    row_count = min(
        max(medians) / generator.uniform(1, MAXIMUM_MEDIAN_SECONDS), MAXIMUM_ROW_COUNT * study.scale
    )
    row_count = group_size * max(round(row_count / group_size), 2)
    cores, nodes = generator.choice(list(MEMBER_SIZES), row_count, p=list(MEMBER_SIZES.values())).T.tolist()
    columns: dict[str, Any] = {
        "key": study.draw_keys(row_count),
        "group": numpy.arange(row_count) // group_size,
        "basin": study.draw_indices(BASIN_COUNT, row_count),
        "storm": study.draw_indices(STORM_COUNT, row_count),
        "cores": cores,
        "nodes": nodes,
        "priority": (generator.random(row_count) < 0.1).astype(int),
    }
    for stage, median in zip(stages, medians, strict=True):
        median_seconds = min(median / row_count, MAXIMUM_MEDIAN_SECONDS)
        columns[f"{stage.name}_seconds"] = study.draw_seconds(median_seconds, row_count)
    study.write_table("events.csv", **columns)

    priorities = draw_choice(study, {"none": 0.7, "rows": 0.2, "stage": 0.1})
    urgent_stage = stages[generator.integers(len(stages))]
    for stage in stages:
        options: dict[str, Any] = {}
        if stage.grid_side > 0:
            options = (
                {"output_array": TEMPORARY_ARRAY} if stage.summary_count else {"output_file": TEMPORARY_FILE}
            )
        if priorities == "rows" and stage.kind != "group":
            options["priority"] = "{priority}"
        elif priorities == "stage" and stage is urgent_stage:
            options["priority"] = 1
        add_stage = (
            add_group_stage if stage.kind == "group" else add_row_stage if stage.sources else add_first_stage
        )
        add_stage(study, stage, columns, options)
    for stage in stages:
        add_summaries(study, stage, columns)
    study.shape = {
        "stages": [
            f"{stage.kind}, {len(stage.members)} of {numpy.mean(columns[f'{stage.name}_seconds']):.1f} s, "
            f"{len(stage.sources)} inputs, side {stage.grid_side}, {stage.summary_count} summaries, "
            f"{stage.resources}"
            for stage in stages
        ],
        "group_size": group_size,
        "priorities": priorities,
    }
    draw_testbed(study, stages, group_size)
