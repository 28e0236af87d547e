"""Long histories for the seeds in METACOMM_SWEEP_SEEDS, such as 100-120. `make test` does not run them.

Each one appends its counts to the file METACOMM_SWEEP_REPORT, if that is set.
"""

import collections
import json
import os
import traceback

import pytest

from history.pool_checks import POOL_CHECKS
from history.pool_scenario import PoolScenario
from history.record import History, find_violations
from history.site_checks import SITE_CHECKS
from history.site_scenario import SiteScenario
from history.study_checks import STUDY_CHECKS, STUDY_RESULT_CHECKS
from history.study_scenario import StudyScenario
from history.two_site_checks import TWO_SITE_CHECKS, check_live_master_is_not_replaced
from history.two_site_scenario import TwoSiteStudyScenario, TwoSiteTableScenario

SEEDS = range(*map(int, os.environ.get("METACOMM_SWEEP_SEEDS", "0-1").split("-")))
STEP_COUNT = int(os.environ.get("METACOMM_SWEEP_STEPS", 4))
SCENARIOS = {
    "study": (StudyScenario, STUDY_CHECKS),
    "two_site_study": (TwoSiteStudyScenario, [*STUDY_RESULT_CHECKS, check_live_master_is_not_replaced]),
    "two_site_table": (TwoSiteTableScenario, TWO_SITE_CHECKS),
    "pool": (PoolScenario, POOL_CHECKS),
    "table": (SiteScenario, SITE_CHECKS),
}


def count_events(history):
    counts = collections.Counter(event.kind for event in history.events)
    counts["master_hosts"] = len({step.master_host for step in history.select("step")})
    for stage, reads in history.group_by("stage", "read").items() if counts["scenario"] else []:
        rows = {(index, *row) for read in reads for index, row in enumerate(read.rows)}
        counts.update(f"{row[1]}_rows" for row in rows)
        for final in history.select("final"):
            tokens = [token for _, token, _ in final.stages[stage]]
            counts["replaced_rows"] += sum(row[2] not in (None, tokens[row[0]]) for row in rows)
    return counts


@pytest.mark.parametrize("name", SCENARIOS)
@pytest.mark.parametrize("seed", SEEDS)
def test_history_keeps_every_promise(workspace, name, seed):
    scenario_class, checks = SCENARIOS[name]
    scenario = scenario_class(workspace, seed, STEP_COUNT, is_study=False)
    violations = {}
    try:
        violations = find_violations(scenario.record_history(), checks)
    except BaseException:
        violations["incomplete"] = [traceback.format_exc()[:2000]]
        raise
    finally:
        counts = count_events(History(scenario.history_directory))
        line = {"name": name, "seed": seed, "directory": str(workspace.directory)} | counts
        line["violations"] = {check: messages[:2] for check, messages in violations.items()}
        with open(os.environ.get("METACOMM_SWEEP_REPORT", os.devnull), "a") as report:
            print(json.dumps(line), file=report)
    assert not violations, "\n".join(f"{name}: {messages[:3]}" for name, messages in violations.items())
