#!/bin/bash
# Each member creates its own output directory, and fails if that exists. The second site has another variable, so one
# finished member is repeated for its check. The master is killed meanwhile.
# Expected: all 60 members are saved, as in release 0.3.0. The status is 0 once the check, which is impossible, is waived.
# CONTROL=1 does not kill the master.
# shellcheck disable=SC2016 # The model expands its variables.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir peaks
write_two_site_model 'mkdir "$2/$1" || { touch "$3.repeated"; exit 1; }; printf $((10 * $1)) | tee "$2/$1/peak.txt"'
echo 'command_prefix = ["env", "BASIN=upper"]' >> sites.toml
command=(--config sites.toml --table table.csv -- sh model.sh '{x}' "$PWD/peaks" "$barrier_path")
start_job "${command[@]}"
wait_until 30 test -e barrier.repeated || report_pass "no member is repeated"
is_control || kill_master out
release_barrier
wait_for_job
waive_impossible_check "${command[@]}"
summary="exit status $exit_status with $(count_saved_rows out) of 60 results"
((exit_status == 0)) && report_pass "$summary"
report_failure "$summary"
