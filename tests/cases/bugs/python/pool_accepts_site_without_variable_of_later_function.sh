#!/bin/bash
# A Pool's second function reads RAIN_SCALE, which has another value at the site "away". Both sites have agreed on the first.
# Expected: a refusal, or one value of RAIN_SCALE in all results.
# CONTROL=1 gives both sites the same value.
source "$(dirname "$0")/../../lib/python.sh"

export RAIN_SCALE=10
write_ssh_site "command_prefix = [\"env\", \"RAIN_SCALE=$([ -n "${CONTROL:-}" ] && echo 10 || echo 20)\"]"
cat > script.py <<'PYTHON'
import json, os, subprocess, time
import metacomm
def spin_up(seconds):
    time.sleep(seconds)
    return 1.0
def read_scale(seconds):
    time.sleep(seconds)
    return int(os.environ["RAIN_SCALE"])
def count_away_results():
    status = subprocess.check_output(["metacomm", "status", "out", "--json"])
    return json.loads(status)["sites"][1]["saved_count"]
def compute_until_away_saves(pool, function):
    values = pool.map(function, [0.1] * 6)
    end_count = count_away_results() + 8
    while count_away_results() < end_count:
        values += pool.map(function, [0.1] * 6)
    return values
if __name__ == "__main__":
    with metacomm.Pool(config="sites.toml", output="out", progress=False) as pool:
        compute_until_away_saves(pool, spin_up)
        print(len(set(compute_until_away_saves(pool, read_scale))))
PYTHON
run_script
report_script_outcome 1 "the count of distinct values of RAIN_SCALE in the results"
