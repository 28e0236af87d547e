#!/bin/bash
# A run whose workers are at a remote site is resumed from a shell with one more variable. While one worker repeats a
# saved unit, the site is cut off for 36 s, and one of its two gateways is killed. The site computes through the cut.
# Expected: the results of the cut are saved after it, as in release 0.3.0, since the site agrees.
# CONTROL=1 leaves out the variable.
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

((${CONTROL:-0})) || export PROJECT_NAME=basin
: > started.csv
start_job
has_check_started() { grep ',s1$' started.csv | cut -d, -f1 | grep -qxFf saved_units; }
if ((${CONTROL:-0})); then
  wait_for_saved_count out $(($(wc -l < saved_units) + 18))
else
  wait_until $hang_timeout has_check_started || report_setup_error "s1 has repeated no saved unit"
fi
read -ra gateway_pids <<< "$(list_pids out "process['role'] == 'gateway' and process['site'] == 's1'")"
metacomm testbed cut out s1 > /dev/null || report_setup_error "the cut has failed"
: > started.csv
kill -KILL "${gateway_pids[0]}"
sleep 34
awk -F, '$3 == "s1" { print $1 }' started.csv | sort -u > cut_units
sleep 2
: > started.csv
metacomm testbed heal out s1 > /dev/null || report_setup_error "heal has failed"
(($(wc -l < cut_units) >= 20)) || report_setup_error "s1 has computed only $(wc -l < cut_units) units during the cut"
count_cut_units() { cut -d, -f1 "$1" | sort -u | comm -12 - cut_units | wc -l; }
has_verdict() { (($(count_cut_units started.csv) >= 10 || $(count_cut_units handled.csv) == $(wc -l < cut_units))); }
wait_until $hang_timeout has_verdict

summary="of $(wc -l < cut_units) units that s1 computed during the cut, $(count_cut_units handled.csv) are saved, and $(count_cut_units started.csv) have started again"
(($(count_cut_units started.csv) < 10 && $(count_cut_units handled.csv) == $(wc -l < cut_units))) && report_pass "$summary"
report_failure "$summary"
