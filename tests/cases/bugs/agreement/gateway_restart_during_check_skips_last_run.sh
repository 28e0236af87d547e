#!/bin/bash
# A stochastic member saves a random draw, and also writes it to its report in a shared directory. The gateways of site away
# are killed once, while site home repeats one of its units for the check.
# Expected: that unit runs a last time, so every report has the saved draw.
# CONTROL=1 leaves out the kill.
source "$(dirname "$0")/../../lib/serial.sh"

printf '%s\n' '[[site]]' 'name = "home"' 'workers = 1' '[[site]]' 'name = "away"' 'workers = 2' \
  'command_prefix = ["env", "BASIN=/data/basin"]' > sites.toml
mkdir reports
# The observer ignores paths below /proc.
barrier_path=/proc/$$/cwd/barrier
cat > member.sh <<SH
sleep 0.5
if ! mkdir $PWD/reports/\$1.d; then
  mkdir -p $PWD/is_repeating
  until [ -e $barrier_path ]; do sleep 0.1; done
fi
echo \$1 > flow.txt
od -An -N3 -tu4 /dev/urandom | tee draw.txt > $PWD/reports/\$1
SH
write_table 80
timeout -k 5 $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv --output-column draw=draw.txt \
  --output-column flow=flow.txt --discard-stdout -- sh member.sh '{x}' 2> stderr &
run_pid=$!
wait_until $hang_timeout test -e is_repeating || report_setup_error "no unit was repeated"
has_spooled_batch() { [ -n "$(find out/gateways/away-*/spool -type f ! -name lock ! -empty)" ]; }
wait_until $hang_timeout has_spooled_batch || report_setup_error "site away has spooled nothing"
read -ra gateway_pids <<< "$(list_pids out "process['role'] == 'gateway' and process['site'] == 'away'")"
[ -n "${CONTROL:-}" ] || kill -KILL "${gateway_pids[@]}"
expected_count=$(query_status out "status['sites'][1]['saved_count'] + 10")
wait_until $hang_timeout has_status out "status['sites'][1]['saved_count'] >= $expected_count" || report_setup_error "site away saves nothing"
touch $barrier_path
wait $run_pid || report_setup_error "the run has exit status $?: $(tail -n 1 stderr)"

while IFS=, read -r unit_id _ row draw _; do
  reported_draw=$(xargs < "reports/$row")
  ((draw == reported_draw)) || report_failure "unit $unit_id has saved the draw $draw, but its report has $reported_draw"
done < <(metacomm export out 2> /dev/null | tail -n +2)
report_pass "every report has the saved draw"
