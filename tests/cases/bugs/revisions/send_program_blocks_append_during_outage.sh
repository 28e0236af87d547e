#!/bin/bash
# A job runs at a local site and at an ssh site with send_program = true, which has received the program and has saved
# results. That site goes down. The user repeats the `run` command with --append, or only to reattach.
# Expected: the live job takes the rows.
# CONTROL=1 leaves out send_program.
source "$(dirname "$0")/../../lib/origin_host.sh"

cat > sites.toml <<CONFIG
reissue_timeout = "5s"
[[site]]
name = "home"
workers = 2
[[site]]
name = "lab"
launcher = "ssh"
hosts = ["127.0.0.2"]
first_port = 9000
ssh_command = ["$work_directory/mock_ssh"]
CONFIG
[ -n "${CONTROL:-}" ] || echo 'send_program = true' >> sites.toml
printf '#!/bin/sh\nsleep 0.3\nprintf %%s "$1"\n' > model
chmod +x model
{ echo x; seq 6000; } > table.csv
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "$@" \
    --table "$work_directory/table.csv" -- "$work_directory/model" '{x}'
}
run_table &
wait_for_origin_status out "status['sites'][1]['saved_count'] > 0"
run_on_origin metacomm pause out || report_setup_error "pause failed"
wait_for_origin_status out "status['state'] == 'paused'"
kill_host 127.0.0.2

seq 6001 6004 >> table.csv
{ run_table --append 2> append.log; echo $? > append_status; } &
has_append_ended() { [ -s append_status ] || has_origin_status out "status['unit_count'] == 6004"; }
wait_until $hang_timeout has_append_ended || report_setup_error "the second command has neither appended nor ended"
unit_count=$(query_origin_status out "status['unit_count']")
((unit_count == 6004)) && report_pass "the job has 6004 units"
report_failure "exit status $(cat append_status), and the job has $unit_count of 6004 units: $(head -n 1 append.log)"
