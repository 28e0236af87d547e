#!/bin/bash
# A model writes each state to restart/step_N, and points the symbolic link restart/latest at it with `ln -sfn`. Its
# result is the latest state. Its worker is killed at step 3 of 6.
# Expected: the result is 6, as without a kill; a refusal of the link is also acceptable.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.sh <<'SCRIPT'
#!/bin/sh
# Usage: model.sh MEMBER DIRECTORY
set -e
echo "attempt with restart/latest: $(stat -c %F restart/latest 2> /dev/null)" >> "$2/trace"
step=$(cat restart/latest/state 2> /dev/null || echo 0)
while [ $step -lt 6 ]; do
  step=$((step + 1))
  mkdir -p restart/step_$step
  echo $step > restart/step_$step/state
  ln -sfn step_$step restart/latest
  if [ $step = 3 ]; then
    echo waiting >> "$2/trace"
    while [ ! -e "$2/release" ]; do sleep 0.1; done
  fi
done
cp restart/latest/state state.txt
SCRIPT
chmod +x model.sh
printf 'member\n0\n' > members.csv
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
touch trace
timeout $hang_timeout metacomm run --quiet --config sites.toml --output out --table members.csv --checkpoint restart --checkpoint-commit restart/latest \
  --output-column state=state.txt -- ./model.sh '{member}' "$PWD" 2> stderr &
run_pid=$!
wait_until $hang_timeout grep -q waiting trace || report_setup_error "the member did not reach step 3"
sleep 7
if ((!${CONTROL:-0})); then
  kill -KILL $(list_pids out "process['role'] == 'worker'")
  has_second_attempt() { (($(grep -c attempt trace) >= 2)); }
  wait_until $hang_timeout has_second_attempt || report_setup_error "the member did not run again"
fi
touch release
wait $run_pid
exit_status=$?

value=$(metacomm export out 2> /dev/null |
  "$python" -c 'import csv, sys; print(*[row["state"] for row in csv.DictReader(sys.stdin) if row["status"] == "saved"])')
summary="exit status $exit_status, result ${value:-none} (expected 6); last $(grep attempt trace | tail -1)"
[[ ${value%.0} = 6 || -z $value && $exit_status = [12] ]] && report_pass "$summary"
[ -n "$value" ] || report_setup_error "$summary"
report_failure "$summary"
