#!/bin/bash
# A job of one site runs with observe = false. Each member of a stochastic model leaves its map in maps/UNIT_ID.txt, and
# prints its depth. The user cancels the job, and resumes it with the same command, files and variables.
# Expected: every map belongs to its member's saved result, as in release 0.3.0.
# CONTROL=1 sets observe = true.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir maps
write_local_site 2 "$(is_control || format_unobserved true)"
cat > model.sh <<SH
value=\$(od -An -N4 -tu4 /dev/urandom | tr -d ' ').5
echo \$value > $PWD/maps/\$1.txt
sleep 0.3
echo \$value
SH
write_table 60
arguments=(--config sites.toml --table table.csv --output-column 'depth=-,shape=scalar' --discard-stdout -- sh model.sh '{unit_id}')
hold_unit 59
start_job "${arguments[@]}"
cancel_job_after 4
release_barrier
resume_job $hang_timeout "${arguments[@]}"
require_success "the resume"
export_saved_rows rows.csv
unit_ids=$(while IFS=, read -r unit_id _ _ depth _; do
  [ "$(cat "maps/$unit_id.txt")" = "$depth" ] || echo "$unit_id"
done < rows.csv | xargs)
[ -z "$unit_ids" ] && report_pass "every map belongs to its saved result"
report_failure "exit status 0; the maps of saved units $unit_ids were overwritten by another execution"
