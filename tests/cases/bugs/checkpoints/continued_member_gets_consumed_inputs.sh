#!/bin/bash
# A member has six staged event files. It adds each to its total, and then removes it from the directory `state`, which
# is its checkpoint. Its worker is killed after three of them.
# Expected: the total is 21, as without a kill.
source "$(dirname "$0")/../../lib/common.sh"

mkdir state
for event in 1 2 3 4 5 6; do echo $event > state/event_$event; done
cat > model.sh <<'SCRIPT'
#!/bin/sh
# Usage: model.sh MEMBER DIRECTORY
echo "attempt with" $(ls state) >> "$2/trace"
for path in state/event_*; do
  echo $(($(cat state/total 2> /dev/null || echo 0) + $(cat "$path"))) > total.tmp
  mv total.tmp state/total
  rm "$path"
  touch consumed
  if [ "$path" = state/event_3 ]; then
    echo waiting >> "$2/trace"
    while [ ! -e "$2/release" ]; do sleep 0.1; done
  fi
done
cp state/total total.txt
SCRIPT
chmod +x model.sh
printf 'member\n0\n' > members.csv
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
touch trace
timeout $hang_timeout metacomm run --quiet --config sites.toml --output out --table members.csv --shared-input state \
  --checkpoint state --checkpoint-commit consumed --output-column total=total.txt -- ./model.sh '{member}' "$PWD" 2> stderr &
run_pid=$!
has_checkpoint() { [ -n "$(find out/gateways -path '*/checkpoints/*')" ]; }
wait_until $hang_timeout grep -q waiting trace || report_setup_error "the member did not reach its third event"
sleep 8
wait_until $hang_timeout has_checkpoint || report_setup_error "no checkpoint was stored"
if ((!${CONTROL:-0})); then
  kill -KILL $(list_pids out "process['role'] == 'worker'")
  has_second_attempt() { (($(grep -c attempt trace) >= 2)); }
  wait_until $hang_timeout has_second_attempt || report_setup_error "the member did not run again"
fi
touch release
wait $run_pid
exit_status=$?

total=$(metacomm export out 2> /dev/null |
  "$python" -c 'import csv, sys; print(*[value for name, value in next(csv.DictReader(sys.stdin)).items() if name.startswith("total")])')
summary="exit status $exit_status, total $total (expected 21); last $(grep attempt trace | tail -1)"
((exit_status == 0)) || report_setup_error "$summary"
[ "${total%.0}" = 21 ] && report_pass "$summary"
report_failure "$summary"
