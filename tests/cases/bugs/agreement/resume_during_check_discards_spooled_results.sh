#!/bin/bash
# A run whose workers are at a remote site is resumed from a shell with one more variable. While one worker repeats a
# saved unit, the site is cut off, and it spools its results. The user stops the job, and resumes it from the same
# shell.
# Expected: the spooled results are saved, as in release 0.3.0: the code, files and variables are the same, and agree.
# CONTROL=1 heals the cut without the stop.
source "$(dirname "$0")/../../lib/common.sh"

compile_scaled_model
write_three_sites 0 6 0
sed -i '1i live_variables = ["PROJECT_NAME"]' sites.toml
# A check appends only to an ignored file.
sed -i "1i ignored_paths = [\"$PWD/started.csv\"]" sites.toml
start_job() { metacomm run --quiet --config sites.toml --output out -- ./model 3000 1 1500 2> stderr & }
start_job
wait_for_saved_count out 7
metacomm cancel out > /dev/null || report_setup_error "cancel has failed"
wait
metacomm export out 2> /dev/null | awk -F, '$2 == "saved" { print $1 }' > saved_units

export PROJECT_NAME=basin
: > started.csv
start_job
has_check_started() { grep ',s1$' started.csv | cut -d, -f1 | grep -qxFf saved_units; }
wait_until $hang_timeout has_check_started || report_setup_error "s1 has repeated no saved unit"
metacomm testbed cut out s1 > /dev/null || report_setup_error "the cut has failed"
: > started.csv
sleep 10
awk -F, '$3 == "s1" { print $1 }' started.csv | sort -u > cut_units
sleep 6 # Results are spooled after 2 s.
if ((${CONTROL:-0})); then
  : > started.csv
  metacomm testbed heal out s1 > /dev/null || report_setup_error "heal has failed"
else
  metacomm cancel out > /dev/null || report_setup_error "cancel has failed"
  wait
  : > started.csv
  start_job
fi
(($(wc -l < cut_units) >= 20)) || report_setup_error "s1 has computed only $(wc -l < cut_units) units during the cut"
count_cut_units() { cut -d, -f1 "$1" | sort -u | comm -12 - cut_units | wc -l; }
has_verdict() { (($(count_cut_units started.csv) >= 10 || $(count_cut_units handled.csv) == $(wc -l < cut_units))); }
wait_until $hang_timeout has_verdict

summary="of $(wc -l < cut_units) units that s1 computed during the cut, $(count_cut_units handled.csv) are saved, and $(count_cut_units started.csv) have started again"
(($(count_cut_units started.csv) < 10 && $(count_cut_units handled.csv) == $(wc -l < cut_units))) && report_pass "$summary"
report_failure "$summary"
