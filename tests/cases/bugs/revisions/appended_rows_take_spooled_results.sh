#!/bin/bash
# The user backs up a finished table run that has an ssh site, and appends rows. The master's host dies before any of
# them is saved. The user restores the backup, which has every saved result, and appends other rows.
# Expected: every exported row has the result of its own parameters, or the run is refused.
# CONTROL=1 appends the same rows again.
source "$(dirname "$0")/../../lib/origin_host.sh"

cat > sites.toml <<CONFIG
[[site]]
name = "office"
workers = 0
address = "127.0.0.1"
[[site]]
name = "campus"
launcher = "ssh"
hosts = ["127.0.0.2", "127.0.0.3"]
workers = 4
first_port = 9100
ssh_command = ["$work_directory/mock_ssh"]
CONFIG
write_table() { { echo x; seq 4; seq "$@"; } > table.csv; }
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "$@" \
    --table "$work_directory/table.csv" -- sh -c "sleep 5; $(format_hold_loop '{x} -gt 4')"'; printf %s $(({x} * 10))'
}
write_table 0
run_table || report_setup_error "the first run has exit status $?"
cp -a "$origin_home/out" backup

write_table 101 112
hold_units
run_table --append &
wait_for_origin_status out "status['sites'][1]['running_count'] > 0"
sleep 2
kill_host 127.0.0.1
release_units
sleep 5
restore_host 127.0.0.1
wait
has_origin_status out "status['saved_count'] == 4" || report_setup_error "an appended row was saved before the host's death"
rm -rf "$origin_home/out"
cp -a backup "$origin_home/out"

[ -n "${CONTROL:-}" ] || write_table 201 212
run_table --append
exit_status=$?
run_on_origin metacomm export out > export.csv
awk -F, '$2 == "saved" && $4 != 10 * $3' export.csv > wrong.csv
summary="exit status $exit_status; $(wc -l < wrong.csv) of $(grep -c ,saved, export.csv) results are not 10 x"
[ -s wrong.csv ] && report_failure "$summary, such as unit_id,status,x,stdout = $(head -1 wrong.csv)"
report_pass "$summary"
