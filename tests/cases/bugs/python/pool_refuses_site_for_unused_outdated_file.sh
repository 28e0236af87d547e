#!/bin/bash
# A Pool's function memoizes a gauge file, of which each site has its own copy. Once the site "away" has saved 8 results, the
# script rewrites the file at the master's site. No later unit uses the file.
# Expected: no refusal.
# CONTROL=1 reads the file in each unit of the first stage.
source "$(dirname "$0")/../../lib/python.sh"

mkdir gauges away_project
echo 1 > gauges/0.txt
cp -r gauges away_project
write_ssh_site "working_directory = \"$PWD/away_project\""
cat > script.py <<'PYTHON'
import functools, json, pathlib, subprocess, sys, time
import metacomm
IS_MEMOIZED = sys.argv[1] == "0"
def read_file():
    return int(pathlib.Path("gauges/0.txt").read_text())
@functools.cache
def read_memoized_file():
    return read_file()
def read_gauges(seconds):
    time.sleep(seconds)
    return read_memoized_file() if IS_MEMOIZED else read_file()
def skip_gauges(seconds):
    time.sleep(seconds)
    return 0
def count_away_results():
    status = subprocess.check_output(["metacomm", "status", "out", "--json"])
    return json.loads(status)["sites"][1]["saved_count"]
def compute_until_away_saves(pool, function, result_count):
    rains = pool.map(function, [0.1] * 6)
    end_count = count_away_results() + result_count
    while count_away_results() < end_count:
        rains += pool.map(function, [0.1] * 6)
    return rains
if __name__ == "__main__":
    with metacomm.Pool(config="sites.toml", output="out", progress=False) as pool:
        compute_until_away_saves(pool, read_gauges, 8)
        pathlib.Path("gauges/0.txt").write_text("0")
        print(sum(compute_until_away_saves(pool, skip_gauges, 4)))
PYTHON
run_script "${CONTROL:-0}"
report_script_acceptance 0 "a stage that does not use the outdated file"
