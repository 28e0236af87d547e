"""Plots a report: each scenario's share of its limit, and its ratio to the best peer."""

import statistics
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure as Canvas

from .common_figures import RATIO_TO_PEER, SHARE_OF_LIMIT


def draw_bars(axes: Axes, runs: list[dict[str, Any]], figure_name: str, unit: str) -> None:
    """A bar is the median of the repetitions, and its whisker their range."""
    figures: dict[str, list[dict[str, Any]]] = {}
    for run in runs:
        for figure in run["figures"]:
            if figure["name"] == figure_name:
                figures.setdefault(run["scenario"], []).append(figure)
    for position, repetitions in enumerate(figures.values()):
        values = [figure["value"] for figure in repetitions]
        median, goal = statistics.median(values), repetitions[0]["minimum"]
        color = "tab:orange" if goal is not None and median < goal else "tab:blue"
        axes.barh(position, median, color=color, xerr=[[median - min(values)], [max(values) - median]])
        axes.annotate(
            f"{median:.3g}{unit}",
            (0, position),
            (4, 0),
            textcoords="offset points",
            va="center",
            color="white",
        )
        if goal is not None:
            axes.plot([goal, goal], [position - 0.45, position + 0.45], color="black", linewidth=2)
    axes.set_yticks(range(len(figures)), list(figures))
    axes.invert_yaxis()
    axes.set_title(figure_name.capitalize())
    axes.set_xlabel(f"{unit}  (black line: goal; orange: goal missed)")


def write_plot(runs: list[dict[str, Any]], path: Path) -> None:
    canvas = Canvas(figsize=(11, 5), layout="constrained")
    share_axes, ratio_axes = canvas.subplots(1, 2)
    draw_bars(share_axes, runs, SHARE_OF_LIMIT, "%")
    draw_bars(ratio_axes, runs, RATIO_TO_PEER, "x")
    canvas.savefig(path, dpi=100)
