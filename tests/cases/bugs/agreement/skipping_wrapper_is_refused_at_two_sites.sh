#!/bin/bash
# A wrapper skips the model if the member's output exists on the file system that both sites share. The sites have the
# same data and differ only in a variable, so one member is repeated for the check, and then runs a last time.
# Expected: status 0 with 60 results, as in release 0.3.0.
# CONTROL=1 always runs the model.
# shellcheck disable=SC2016 # The model and awk expand their variables.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir peaks
condition='[ -s "$3/$2.txt" ]'
! is_control || condition=false
write_two_site_model "$condition"' || printf $(($(cat "$1") * $2)) > "$3/$2.txt"; cat "$3/$2.txt"'
echo 'command_prefix = ["env", "BASIN=upper"]' >> sites.toml
echo 10 | tee scale.txt > away_project/scale.txt
run_two_site_job -- sh model.sh scale.txt '{x}' "$PWD/peaks"
summary="exit status $exit_status with $(count_saved_rows out '$4 == 10 * $3') of 60 correct results"
((exit_status == 0)) && report_pass "$summary"
report_failure "$summary: $(tail -n 1 stderr)"
