#!/bin/bash
# Each member draws a random peak, prints it, and writes it to its own file in a shared directory. The user sets a limit, and
# corrects it at once. The members between both limits are leased again while their first executions still run. The first
# results are saved, and the second executions then replace the files.
# Expected: a unit with side effects never runs twice at once, or after it is saved, so each file has the saved peak.
# CONTROL=1 sets only the second limit.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/held_units.sh"

mkdir peaks
write_three_sites 3 3 3
sed -i '1i order = "id"' sites.toml
{ echo x; seq 0 14; } > table.csv
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
echo \$1 >> /proc/$$/cwd/started
exec 3> $PWD/peaks/\$1.txt
sleep 2.5
$(format_hold_loop '$1 = 10')
peak=\$RANDOM\$RANDOM
echo \$peak >&3
printf %s \$peak
SCRIPT
hold_units  # The job must not end at the first limit.
timeout -k 5 $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv -- bash model.sh '{x}' 2> stderr &
run_pid=$!
wait_until $hang_timeout grep -qsx 14 started || report_setup_error "the last member has not started"
if [ -z "${CONTROL:-}" ]; then
  metacomm limit out 11 > /dev/null || report_setup_error "the first limit has failed"
  sleep 0.4  # The interval between the user's commands, in which the sites learn of the first limit.
fi
metacomm limit out 15 > /dev/null || report_setup_error "the second limit has failed"
release_units
wait "$run_pid" || report_failure "exit status $?: $(tail -n 1 stderr)"
(($(count_saved_rows out) == 15)) || report_pass "the job has ended at the first limit"
differing_count=$(count_saved_rows out "(getline peak < (\"peaks/\" \$1 \".txt\")) <= 0 || peak != \$4")
((differing_count == 0)) && report_pass "all 15 files have the saved peak"
report_failure "exit status 0 after $(wc -l < started) executions; $differing_count of 15 files differ from the saved result"
