#!/bin/bash
# A Pool's function memoizes a gauge file, of which each site has its own copy. The worker of the site "away" is paused in the
# unit that reads it, so the other site computes that unit first. Later the script rewrites the file at the master's site.
# Expected: a refusal, or no wrong value.
# CONTROL=1 does not pause the worker.
source "$(dirname "$0")/../../lib/python.sh"

mkdir gauges away_project
echo 1 > gauges/0.txt
cp -r gauges away_project
write_ssh_site "working_directory = \"$PWD/away_project\""
sed -i '1i reissue_timeout = "5s"' sites.toml
cat > script.py <<'PYTHON'
import functools, json, os, pathlib, signal, subprocess, sys, time
import metacomm
PAUSES = sys.argv[1] == "0"
@functools.cache
def read_memoized_file():
    rain = int(pathlib.Path("gauges/0.txt").read_text())
    if PAUSES and os.getcwd().endswith("away_project") and not os.path.exists(RESUMED_PATH):
        pathlib.Path(PID_PATH).write_text(str(os.getpid()))
        os.kill(os.getpid(), signal.SIGSTOP)
    return rain
def read_gauges(reads_file):
    time.sleep(0.1)
    return read_memoized_file() if reads_file else 0
def count_away_results():
    status = subprocess.check_output(["metacomm", "status", "out", "--json"])
    return json.loads(status)["sites"][1]["saved_count"]
def compute_until_away_saves(pool, reads_file):
    rains = pool.map(read_gauges, [reads_file] * 6)
    end_count = count_away_results() + 4
    while count_away_results() < end_count:
        rains += pool.map(read_gauges, [reads_file] * 6)
    return rains
# The observer ignores paths below /proc.
PID_PATH, RESUMED_PATH = (f"/proc/{sys.argv[2]}/cwd/{name}" for name in ("paused_pid", "resumed"))
if __name__ == "__main__":
    with metacomm.Pool(config="sites.toml", output="out", progress=False) as pool:
        compute_until_away_saves(pool, False)
        while PAUSES and not os.path.exists(PID_PATH):
            pool.map(read_gauges, [True] * 6)
        if PAUSES:
            pathlib.Path(RESUMED_PATH).touch()
            os.kill(int(pathlib.Path(PID_PATH).read_text()), signal.SIGCONT)
        compute_until_away_saves(pool, True)
        pathlib.Path("gauges/0.txt").write_text("0")
        print(sum(compute_until_away_saves(pool, True)))
PYTHON
run_script "${CONTROL:-0}" $$
# The check at the end of the Pool may refuse the run after the values were returned.
grep -qvx 0 stdout && report_failure "$(cat stdout) results are from the outdated file"
report_script_outcome 0 "the count of results from the outdated file"
