#!/bin/bash
# Site s1 has another RAIN_SCALE. It saves some results, and then fails its check, while s0 goes on with the job. Then the
# master is killed. Its successor in the same launch refuses the disputed results like a resume, and ends the job at once.
# Expected: the other site finishes the job, which then has exit status 2 (agreement.md). A master's crash costs only time.
# CONTROL=1 does not kill the master.
source "$(dirname "$0")/../../lib/common.sh"

mkdir peaks
cat > sites.toml <<TOML
[[site]]
name = "s0"
workers = 2
[[site]]
name = "s1"
workers = 2
command_prefix = ["env", "RAIN_SCALE=2"]
TOML
sed -i '1i live_variables = ["RAIN_SCALE"]' sites.toml
{ echo x; seq 80; } > table.csv
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
sleep 0.05
[ -e /proc/$$/cwd/fast ] || sleep 0.5
echo \$((\$1 * \${RAIN_SCALE:-1})) | tee $PWD/peaks/\$1.txt
SCRIPT
timeout -k 5 $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv -- sh model.sh '{x}' 2> stderr &
run_pid=$!
wait_until $hang_timeout has_status out "status['failed_sites'] and status['sites'][1]['saved_count'] > 0" ||
  report_setup_error "s1 has not failed its check after saving a result"
[ -n "${CONTROL:-}" ] || kill_master out
touch fast
wait "$run_pid"
exit_status=$?
saved_count=$(count_saved_rows out)
((saved_count == 80)) && report_pass "all 80 units are saved, with exit status $exit_status"
report_failure "exit status $exit_status with $saved_count of 80 units saved: $(tail -n 1 stderr | cut -c 1-120)"
