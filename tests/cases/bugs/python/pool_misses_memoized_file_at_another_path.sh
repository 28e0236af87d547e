#!/bin/bash
# A Pool's function memoizes a gauge file, which each site has at its own absolute path. Once the site "away" has saved 8 results,
# the script rewrites the file at the master's site. The other site's worker does not read its outdated copy again.
# Expected: a refusal, or no wrong value.
# CONTROL=1 reads the file in each unit.
source "$(dirname "$0")/../../lib/python.sh"

mkdir gauges copy away_data away_project
echo 1 > gauges/0.txt
cp -r gauges copy
# Only the second site sees its directory.
echo "mount --bind $PWD/copy $PWD/away_data && exec \"\$@\"" > mount.sh
write_ssh_site "working_directory = \"$PWD/away_project\"
command_prefix = [\"unshare\", $([ $EUID = 0 ] || echo '"--map-root-user",') \"--mount\", \"sh\", \"$PWD/mount.sh\"]"
cat > script.py <<'PYTHON'
import functools, json, os, pathlib, subprocess, sys, time
import metacomm
IS_MEMOIZED = sys.argv[1] == "0"
def read_file():
    directory = "../away_data" if os.environ.get("METACOMM_SITE") == "away" else "."
    return int(pathlib.Path(directory, "gauges/0.txt").read_text())
@functools.cache
def read_memoized_file():
    return read_file()
def read_gauges(seconds):
    time.sleep(seconds)
    return read_memoized_file() if IS_MEMOIZED else read_file()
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
