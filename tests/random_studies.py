"""Generates studies from a seed, and compares their results with those of the reference implementation."""

import csv
import random
import shutil
import sys

import netCDF4
import numpy as np
from harness import SOURCE_DIRECTORY, format_toml_value

REFERENCE_DIRECTORY = SOURCE_DIRECTORY / "tests/study_reference"
BASINS = ["north", "south", "east"]
# Each output depends on every argument, and on the contents of those that are files. While the file
# FAILURES is locked, one row in nine fails. While SLOWDOWN is locked, each member takes 3 s longer.
MODEL = """#!/bin/sh
for word; do if [ -f "$word" ]; then cat "$word"; else echo "=$word"; fi; done > inputs.txt
set -- $(cksum < inputs.txt)
if [ $(($1 % 9)) = 0 ]; then flock --nonblock --shared FAILURES true || exit 1; fi
if [ -n "$METACOMM_SITE" ]; then sleep DELAY; flock --nonblock --shared SLOWDOWN true || sleep 3; fi
echo $(($1 % 10)) > score.txt
echo "$1" > data.txt
printf '%s\\n' $(($1 % 7)) $(($1 % 101)) $(($1 % 1009)) > depth.txt
"""


def format_table(name, keys):
    return f"\n[[{name}]]\n" + "".join(f"{key} = {format_toml_value(value)}\n" for key, value in keys.items())


class RandomStudy:
    """`stores` are the values of store= to choose from."""

    def __init__(self, workspace, seed, row_count=16, stores=("master", "site", "temporary"), delay=0):
        self.workspace, self.random, self.stores = workspace, random.Random(seed), stores
        self.allows_failures = self.random.random() < 0.5
        self.rows = [self.generate_row() for _ in range(row_count)]
        self.stages, self.summaries = [], []
        for _ in range(self.random.randint(3, 5)):
            self.add_stage()
        self.failure_lock = workspace.write_file("failures", "").open()
        model = MODEL.replace("FAILURES", self.failure_lock.name).replace("DELAY", str(delay))
        self.slowdown_lock = workspace.write_file("slowdown", "").open()
        model = model.replace("SLOWDOWN", self.slowdown_lock.name)
        workspace.write_file("model", model, 0o755)
        workspace.write_file(
            "basins.csv", "basin,value\n" + "".join(f"{name},{len(name)}\n" for name in BASINS)
        )
        self.write_files()

    def generate_row(self):
        return [self.random.randrange(10), self.random.randrange(2001, 2005), self.random.choice(BASINS)]

    def add_stage(self):
        chance, name = self.random.random, f"stage{len(self.stages)}"
        stage = {
            "name": name,
            "command": ["./model", name, "{unit_id}", "{value}"],
            "shared_input": ["model"],
        }
        has_own_table = not self.stages and chance() < 0.4
        if has_own_table:
            stage["table"] = "basins.csv"
        elif len(self.stages) > 1 and chance() < 0.3:
            stage["group_by"] = "year"

        def pick_source():
            source = self.random.choice(self.stages[-2:])
            if "table" in source or "group_by" in source:
                stage.setdefault("join", {})[source["name"]] = source.get("group_by", "basin")
            return source["name"]

        if self.stages:
            for _ in range(self.random.randint(1, 2)):
                field = self.random.choice(["score", "data", "data", "depth"])
                stage["command"].append(f"{{{pick_source()}.{field}{'?' if chance() < 0.4 else ''}}}")
            if chance() < 0.4:
                stage["where"] = [f"{pick_source()}.score>1" if chance() < 0.7 else "value>1"]
            if chance() < 0.4:
                keys = list({f"{pick_source()}.score": None, "value": None})[: self.random.randint(1, 2)]
                selection = {"count": 2, "group_by": "year"} if chance() < 0.7 else {"count": 6}
                stage[self.random.choice(["highest", "lowest"])] = selection | {"by": keys}
        stage["output_file"] = [f"data=data.txt,store={self.random.choice(self.stores)}"]
        stage["output_column"] = [
            "score=score.txt,shape=scalar",
            f"depth=depth.txt,shape=3,store={self.random.choice(self.stores)}",
        ]
        self.stages.append(stage)
        if chance() < 0.4:
            summary = {"name": f"{name}_depth", "field": f"{name}.depth", "exceedance": [50], "largest": [2]}
            summary["missing_as"] = 0 if chance() < 0.5 else "omit"
            summary |= {"maximum_by": "year"} if chance() < 0.5 and not has_own_table else {}
            summary |= {"where": [f"{name}.score<8"]} if chance() < 0.3 else {}
            self.summaries.append(summary)

    def write_files(self):
        lines = [",".join(map(str, row)) + "\n" for row in self.rows]
        self.workspace.write_file("events.csv", "value,year,basin\n" + "".join(lines))
        text = f'table = "events.csv"\nallow_failures = {format_toml_value(self.allows_failures)}\n'
        text += "".join(format_table("stage", stage) for stage in self.stages)
        text += "".join(format_table("summary", summary) for summary in self.summaries)
        self.workspace.write_file("study.toml", text)

    def append_rows(self, count):
        self.rows += [self.generate_row() for _ in range(count)]
        self.write_files()

    def edit_rows_and_stage(self):
        for row in self.random.sample(self.rows, 2):
            row[0] = (row[0] + 3) % 10
        self.random.choice(self.stages[1:])["command"].append("edited")
        self.write_files()


def run_reference(workspace):
    """Returns its exit status."""
    shutil.rmtree(workspace.directory / "expected", ignore_errors=True)
    command = [sys.executable, REFERENCE_DIRECTORY / "run_study.py", "study.toml", "expected"]
    completed = workspace.run_command(*command, expected_status=None)
    assert completed.returncode in (0, 1) and "Traceback" not in completed.stderr, completed.stderr
    return completed.returncode


def compare_summaries(actual_path, expected_path):
    with netCDF4.Dataset(actual_path) as actual, netCDF4.Dataset(expected_path) as expected:
        for name, variable in expected.variables.items():
            expected_values, values = (
                np.ma.filled(item[...].astype(float), np.nan) for item in (variable, actual[name])
            )
            is_rounded = name.endswith(("_sum", "_mean", "_standard_deviation", "_exceedance", "_weight"))
            tolerance = 0.01 if name.endswith("_quantile") else 1e-9 if is_rounded else 0
            np.testing.assert_allclose(
                values,
                expected_values,
                rtol=min(tolerance, 1e-9),
                atol=tolerance,
                err_msg=f"{actual_path.name}: {name}",
            )
        assert ("omitted_row" in actual.variables) == ("omitted_row" in expected.variables)


def compare_with_reference(job):
    """Compares with the latest output of run_reference."""
    expected_directory = job.workspace.directory / "expected"
    for path in sorted(expected_directory.glob("*.csv")):
        with path.open(newline="") as file:
            expected_rows = list(csv.DictReader(file))
        rows = [
            {name: row[name] for name in expected_rows[0]} for row in job.export_rows("--stage", path.stem)
        ]
        assert rows == expected_rows, path.stem
    expected_paths = sorted(expected_directory.glob("summaries/*.nc"))
    actual_paths = sorted(job.output_directory.glob("summaries/*.nc"))
    assert [path.name for path in actual_paths] == [path.name for path in expected_paths]
    for actual_path, expected_path in zip(actual_paths, expected_paths, strict=True):
        compare_summaries(actual_path, expected_path)
