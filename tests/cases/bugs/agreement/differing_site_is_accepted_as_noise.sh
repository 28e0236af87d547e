#!/bin/bash
# The ssh site's copy of the rainfall factor is twice the master's, so all of its results are off by 100%. Two models
# run in turn. The first has a relative noise of 1e-4 from run to run, as a threaded single-precision sum has. The
# second is deterministic, and compares the hour with the storm duration 3.0 of its row.
# Expected: status 2, or at least a message that names the site.
# CONTROL=1 removes the noise, and uses the duration 2.5.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir away_project
write_ssh_site "working_directory = \"$PWD/away_project\""
declare_paths site_files factor.txt
echo 1 > factor.txt
echo 2 > away_project/factor.txt
tee model.py > away_project/model.py <<'PYTHON'
import random, sys, time
factor, rain, duration, noise = float(open(sys.argv[1]).read()), *map(float, sys.argv[2:])
time.sleep(0.1)
volume = sum(factor * rain for hour in range(24) if hour < duration)
print(volume * (1 + noise * random.gauss(0, 1)), file=open("volume.txt", "w"))
PYTHON

problems=()
# check_model DESCRIPTION DURATION NOISE
check_model() {
  (echo rain,duration; seq -f "%.1f,$2" 1.5 1 50) > table.csv
  run_job $hang_timeout --config sites.toml --table table.csv --output-column volume=volume.txt --discard-stdout \
    -- "$python" model.py factor.txt {rain} {duration} "$3"
  ((exit_status == 0 || exit_status == 2)) || report_setup_error "$1 has exit status $exit_status: $(tail -n 1 stderr)"
  local wrong_count=$(count_saved_rows out '$5 > 4.5 * $3')
  ((exit_status == 2 || wrong_count == 0)) || grep -q 'site away' stderr ||
    problems+=("$1 has exit status 0, no warning and $wrong_count of 49 results doubled;")
}
check_model "the model with noise" 2.5 "$([ -n "${CONTROL:-}" ] && echo 0 || echo 1e-4)"
check_model "the deterministic model" "$([ -n "${CONTROL:-}" ] && echo 2.5 || echo 3.0)" 0
((${#problems[@]} == 0)) && report_pass "the differing site is named, or has saved no result"
report_failure "${problems[*]}"
