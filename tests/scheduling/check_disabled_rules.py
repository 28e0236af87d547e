"""Disables each rule of rules.toml in a copy of the sources, and expects a scenario to fail.

Usage: python3 tests/scheduling/check_disabled_rules.py SCRATCH_DIRECTORY [JOB_COUNT]
"""

import re
import subprocess
import sys
import tomllib
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "simulation"))
from check_seeded_bugs import check_bugs

TARGETS = ["scheduling_test", "ensemble_test"]
RULES = tomllib.loads(Path(__file__).with_name("rules.toml").read_text())
BUGS = [(name, f"ensemble/{path}", *edit) for path, rules in RULES.items() for name, edit in rules.items()]


def find_failure(tree, _job_count):
    for target in TARGETS:
        try:
            completed = subprocess.run(
                [f"build/bin/{target}", "--gtest_fail_fast"], cwd=tree, capture_output=True, timeout=120
            )
        except subprocess.TimeoutExpired:
            return "timeout"
        if completed.returncode != 0:
            names = re.findall(r"FAILED  \] (\w+\.\w+)", completed.stdout.decode())
            return names[0] if names else "crash"
    return None


if __name__ == "__main__":
    job_count = int(sys.argv[2]) if len(sys.argv) > 2 else 8
    sys.exit(check_bugs(Path(sys.argv[1]), job_count, BUGS, TARGETS, find_failure) > 0)
