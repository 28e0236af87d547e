#!/bin/bash
# After a backup, the model is changed and the table is recomputed. The backup and its model are restored. The command is refused, and
# advises --adopt. With --adopt it is refused again, with status 2, but the replicas' results have replaced those of the backup.
# Promises L13 and T16: a refused resume changes nothing.
# Expected: after status 2, the directory has the backup's results.
# Cause: LogAdopter::CheckLineage (src/result_log/replication/log_adopter.cc) compares only the table before it adopts the log. The
# master compares the program and its files afterwards.
# CONTROL=1 leaves out the command with --adopt.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

write_model() { printf '#!/bin/sh\necho %s > peak.txt\n' "$1" > member.sh; chmod +x member.sh; }
run_metacomm() { run_on_host 127.0.0.1 timeout $hang_timeout metacomm "$@" > command.log 2>&1; }
run_table() {
  run_metacomm run --quiet --config "$work_directory/sites.toml" --output "$output_directory" "$@" \
    --table "$work_directory/rows.csv" --output-column peak=peak.txt,shape=scalar -- "$work_directory/member.sh" '{row}'
}
origin_directory=disks/127.0.0.1/home/out
write_settings
add_ssh_site lab 21000 127.0.0.{1,2,3}
{ echo row; seq 4; } > rows.csv

write_model 111
run_table || report_setup_error "the first run failed: $(tail -n 1 command.log)"
cp -a $origin_directory backup
write_model 222
run_table --recompute || report_setup_error "the second run failed: $(tail -n 1 command.log)"

rm -r $origin_directory
mv backup $origin_directory
write_model 111
run_table
grep -q -e --adopt command.log || report_setup_error "the backup's command was not refused: $(tail -n 1 command.log)"
if [ -z "${CONTROL:-}" ]; then
  run_table --adopt
  [ $? = 2 ] || report_pass "--adopt was not refused"
fi
run_metacomm export "$output_directory" --allow-outdated
kept_count=$(grep -c ,111, command.log)
((kept_count == 4)) && report_pass "the backup is unchanged"
report_failure "--adopt had status 2, and $kept_count of the backup's 4 results are left"
