#!/bin/bash
# The user backs up a finished table run without replicas, and appends rows 3.7 hours later. The master's host dies
# meanwhile, with its disk. The user restores the backup, runs `recover`, and appends other rows.
# Expected: every exported row has the result of its own parameters.
# CONTROL=1 appends after 14 minutes.
source "$(dirname "$0")/../../lib/origin_host.sh"
source "$library_directory/clock.sh"

write_ssh_site
sed -i '1i log_replicas = 0' sites.toml
write_table() { { echo x; seq 4; seq "$@"; } > table.csv; }
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "$@" \
    --table "$work_directory/table.csv" -- sh -c 'sleep 0.2; printf %s $(({x} * 10))'
}
write_table 0
set_clock_phase 40
run_table || report_setup_error "the first run has exit status $?"
cp -a "$origin_home/out" backup

if ((${CONTROL:-0})); then set_clock_phase 45; else set_clock_phase 120; fi
write_table 101 160
run_table --append &
wait_for_origin_status out "status['saved_count'] >= 10"
kill_host 127.0.0.1
sleep 3
rm -rf "$origin_home/out"
cp -a backup "$origin_home/out"
restore_host 127.0.0.1

write_table 201 260
run_on_origin metacomm recover out || report_setup_error "recover failed"
run_table --append
exit_status=$?
run_on_origin metacomm export out > export.csv
awk -F, '$2 == "saved" && $4 != 10 * $3' export.csv > wrong.csv
summary="exit status $exit_status; $(wc -l < wrong.csv) of $(grep -c ,saved, export.csv) results are not 10 x"
[ -s wrong.csv ] && report_failure "$summary, such as unit_id,status,x,stdout = $(head -1 wrong.csv)"
report_pass "$summary"
