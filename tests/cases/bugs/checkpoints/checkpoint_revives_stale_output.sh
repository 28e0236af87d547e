#!/bin/bash
# The shared model directory has flows/day_9.txt from an earlier run by hand. A member writes days 1 to 4, which are
# both its output, by a glob, and part of its checkpoint. Its worker is killed after day 2.
# Expected: the saved result has days 1 to 4, as without a kill.
source "$(dirname "$0")/../../lib/common.sh"

mkdir -p model/flows
echo stale > model/flows/day_9.txt
cat > model.sh <<'SCRIPT'
#!/bin/sh
# Usage: model.sh MEMBER DIRECTORY
echo attempt >> "$2/trace"
for day in 1 2 3 4; do
  test -e flows/day_$day.txt || echo $day > flows/day_$day.txt
  if [ $day = 2 ]; then
    echo waiting >> "$2/trace"
    while [ ! -e "$2/release" ]; do sleep 0.1; done
  fi
done
SCRIPT
chmod +x model.sh
printf 'member\n0\n' > members.csv
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
touch trace
timeout $hang_timeout metacomm run --quiet --config sites.toml --output out --table members.csv --shared-input model:. \
  --checkpoint flows --checkpoint-commit 'flows/day_*.txt' --output-file 'flows/day_*.txt' -- ./model.sh '{member}' "$PWD" 2> stderr &
run_pid=$!
has_checkpoint() { [ -n "$(find out/gateways -path '*/checkpoints/*' 2> /dev/null)" ]; }
wait_until $hang_timeout has_checkpoint || report_setup_error "no checkpoint was stored: $(tail -1 stderr)"
sleep 2
if ((!${CONTROL:-0})); then
  kill -KILL $(list_pids out "process['role'] == 'worker'")
  has_second_attempt() { (($(grep -c attempt trace) >= 2)); }
  wait_until $hang_timeout has_second_attempt || report_setup_error "the member did not run again"
fi
touch release
wait $run_pid || report_setup_error "the run has exit status $?"

metacomm extract out --units 0 --output extracted &> extract.log || report_setup_error "extract has failed: $(tail -1 extract.log)"
saved_names=$(find extracted -name 'day_*' -printf '%f\n' | sort | paste -sd ' ')
[ "$saved_names" = "day_1.txt day_2.txt day_3.txt day_4.txt" ] && report_pass "saved files: $saved_names"
report_failure "saved files: $saved_names"
