#!/bin/bash
# Each unit of a Pool reads 20 gauge files, of which each site has its own copy. Once the site "away" has saved 8
# results, the script rewrites one file at the master's site. The other site's copy is then outdated.
# Expected: a refusal, or no wrong value.
# CONTROL=1 reads 2 files.
source "$(dirname "$0")/../../lib/python.sh"

mkdir gauges away_project
for index in {0..19}; do echo 1 > "gauges/$index.txt"; done
cp -r gauges away_project
write_ssh_site "working_directory = \"$PWD/away_project\""
cat > script.py <<'PYTHON'
import json, pathlib, subprocess, sys, time
import metacomm
FILE_COUNT = 2 if sys.argv[1] == "1" else 20
def read_gauges(seconds):
    time.sleep(seconds)
    return min(int(pathlib.Path(f"gauges/{index}.txt").read_text()) for index in range(FILE_COUNT))
def count_away_results():
    status = subprocess.check_output(["metacomm", "status", "out", "--json"])
    return json.loads(status)["sites"][1]["saved_count"]
def compute_until_away_saves(pool, result_count):
    rains = pool.map(read_gauges, [0.1] * 6)
    end_count = count_away_results() + result_count
    while count_away_results() < end_count:
        rains += pool.map(read_gauges, [0.1] * 6)
    return rains
if __name__ == "__main__":
    with metacomm.Pool(config="sites.toml", output="out", progress=False) as pool:
        compute_until_away_saves(pool, 8)
        pathlib.Path("gauges/0.txt").write_text("0")
        print(sum(compute_until_away_saves(pool, 4)))
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome 0 "the count of results from the outdated file"
