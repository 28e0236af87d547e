#!/bin/bash
# Each unit of metacomm.map appends a line to two files of its own, and leaves the second open. The job is
# cancelled, and resumed with another value of a live variable. The check repeats a saved unit.
# Expected: each file has one line.
# CONTROL=1 resumes with the same value.
source "$(dirname "$0")/../../lib/python.sh"

mkdir series
printf '%s\n' 'order = "id"' 'live_variables = ["LICENSE_SERVER"]' '[[site]]' 'name = "home"' 'workers = 1' > sites.toml
cat > script.py <<PYTHON
import os, time
import metacomm
def simulate_member(rain):
    # The observer ignores paths below /proc.
    while rain > 10 and not os.path.exists("/proc/$$/cwd/barrier"):
        time.sleep(0.1)
    time.sleep(0.2)
    with open(f"series/{rain}.txt", "a") as series:
        series.write(f"{rain}\n")
    os.write(os.open(f"series/{rain}.log", os.O_WRONLY | os.O_APPEND | os.O_CREAT), b"done\n")
    return float(rain)
if __name__ == "__main__":
    metacomm.map(simulate_member, {"rain": list(range(1, 13))}, config="sites.toml", output="out", progress=False)
PYTHON
LICENSE_SERVER=first run_script &
wait_until $hang_timeout has_status out "status['saved_count'] == 10" || report_setup_error "10 units were not saved"
metacomm cancel out > /dev/null || report_setup_error "the job was not cancelled"
wait $!
touch barrier
LICENSE_SERVER=$([ -n "${CONTROL:-}" ] && echo first || echo second) run_script
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
line_count=$(cat series/* | wc -l)
((line_count == 24)) && report_pass "each file has one line"
report_failure "exit status 0, and the 24 files have $line_count lines"
