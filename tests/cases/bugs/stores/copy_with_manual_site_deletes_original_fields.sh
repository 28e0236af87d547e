#!/bin/bash
# A job with a manual site and no replicas is complete. The user copies its output directory, and runs the copy with
# --recompute and a corrected model. That deletes every store=site field of the original, with status 0 and no warning.
# Promise L16: nothing that is done with a copy changes the original.
# Expected: the original's fields stay, or the copy is refused.
# Cause: ContinueJob gives a copy with a manual site no ids of its own, and CheckCopyMayShareJob lets it run if the original
# is stopped. So both use one store, from which the copy's master deletes what its log does not reference.
# CONTROL=1 runs the corrected model in a new output directory.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

{ echo row; seq 10; } > rows.csv
write_settings '[[site]]' 'name = "lab"' 'workers = 0' 'address = "127.0.0.1"' 'first_port = 20000' \
  '[[site]]' 'name = "campus"' 'launcher = "manual"' 'hosts = ["127.0.0.2"]' 'first_port = 21000'
metacomm init --config sites.toml --job job > /dev/null || report_setup_error "metacomm init failed"
origin_disk=disks/127.0.0.1/home
# run_table DIRECTORY VALUE_COUNT [OPTION...] returns the exit status of `metacomm run`.
run_table() {
  printf '#!/bin/sh\nseq $1 $(($1 + %d)) > grid.txt\n' "$2" > member.sh
  chmod +x member.sh
  rm -f "$origin_disk/$1/table_program"
  run_on_host 127.0.0.1 timeout $hang_timeout metacomm run --quiet --job "$work_directory/job" --output "$1" "${@:3}" \
    --table "$work_directory/rows.csv" --output-column grid=grid.txt,store=site -- "$work_directory/member.sh" '{row}' > run.log 2>&1 &
  run_pid=$!
  wait_until $hang_timeout has_program_or_ended "$1"
  ! is_job_running $run_pid || run_on_host 127.0.0.2 timeout $hang_timeout metacomm node --job "$work_directory/job" --output data \
    -- $(cat "$origin_disk/$1/table_program") > node.log 2>&1
  wait $run_pid
}
has_program_or_ended() { [ -s "$origin_disk/$1/table_program" ] || ! is_job_running $run_pid; }
list_fields() { find disks/127.0.0.2/home/data/stores -path '*/0/*'; }

run_table out 99 || report_setup_error "the first run failed: $(tail -n 1 run.log)"
list_fields > fields_before
(($(wc -l < fields_before) == 10)) || report_setup_error "the site has not stored 10 fields"
[ -n "${CONTROL:-}" ] || cp -a $origin_disk/out $origin_disk/trial
run_table trial 199 --recompute
exit_status=$?
deleted_count=$(grep -cvxFf <(list_fields) fields_before)
((deleted_count == 0)) || report_failure "the copy's run had status $exit_status, and deleted $deleted_count of the original's 10 fields"
report_pass "the original has its fields; the other run had status $exit_status"
