#!/bin/bash
# A cell names a member's forcing file, of which the site `campus` has its own copy. The job is cancelled while the
# member has a checkpoint, the copy is corrected, and the job is resumed.
# Expected: the sum of 100 steps with the new forcing, or a refusal with status 2.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.sh <<'SCRIPT'
#!/bin/sh
step=0 sum=0 forcing=$(cat "$1")
if test -e state.rst; then read step sum < state.rst; fi
while [ $step -lt 100 ]; do
  sleep 0.08
  step=$((step + 1)) sum=$((sum + forcing))
  echo $step $sum > state.tmp && mv state.tmp state.rst
done
echo $sum > sum.txt
SCRIPT
chmod +x model.sh
mkdir campus
echo 1 > rain_0.txt
cp model.sh rain_0.txt campus
printf 'forcing\nrain_0.txt\n' > members.csv
cat > sites.toml <<TOML
checkpoint_interval = "200ms"
[[site]]
name = "home"
workers = 0
[[site]]
name = "campus"
workers = 1
working_directory = "$PWD/campus"
TOML
arguments=('{forcing}')
((${CONTROL:-0})) && arguments=(rain_0.txt '{forcing}')
run_model() {
  timeout $hang_timeout metacomm run --quiet --config sites.toml --output out --table members.csv --checkpoint state.rst \
    --output-column sum=sum.txt -- ./model.sh "${arguments[@]}" 2> stderr
}
run_model &
has_checkpoint() { [ -n "$(find out/gateways -path '*/checkpoints/*' 2> /dev/null)" ]; }
wait_until $hang_timeout has_checkpoint || report_setup_error "no checkpoint was stored"
sleep 2
metacomm cancel out > /dev/null
wait
echo 1000 > campus/rain_0.txt
run_model
exit_status=$?

value=$(metacomm export out 2> /dev/null |
  "$python" -c 'import csv, sys; print(*[row["sum"] for row in csv.DictReader(sys.stdin) if row["status"] == "saved"])')
summary="exit status $exit_status, saved value ${value:-none} (100 with the old file, 100000 with the new one)"
[[ -z $value && $exit_status = 2 || $value =~ ^(100|100000|1e\+05)(\.0)?$ ]] && report_pass "$summary"
[ -n "$value" ] || report_setup_error "$summary: $(tail -1 stderr)"
report_failure "$summary"
