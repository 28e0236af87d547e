#!/bin/bash
# Two scripts with different functions call metacomm.map with the same new output directory within milliseconds, as two
# tasks of a job array would. A unit takes 5 s. Up to 40 such pairs are started.
# Expected: each script gets the results of its own function, or is refused.
# CONTROL=1 starts the second script 2 s later.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, sys, time

SCALE, output_directory, start_time = int(sys.argv[1]), sys.argv[2], float(sys.argv[3])

def simulate(rain):
    time.sleep(5.1)
    return SCALE * rain

time.sleep(max(start_time - time.time(), 0))
results = metacomm.map(simulate, {"rain": [1]}, output=output_directory, workers=1, progress=False)
print(f"scale {SCALE} result {results['value'][0]}")
PYTHON
python3 -c 'import metacomm' || report_setup_error "python3 lacks metacomm"
: > stdout
for round in 1 2 3 4 5; do
  for pair in 0 1 2 3 4 5 6 7; do
    start_ms=$(($(date +%s%3N) + 1000 + 300 * pair))
    second_start_ms=$((start_ms + $([ -n "${CONTROL:-}" ] && echo 2000 || echo $((pair / 2)))))
    timeout -k 1 $hang_timeout python3 script.py 1 "out_$round$pair" "${start_ms}e-3" >> stdout 2>> stderr &
    timeout -k 1 $hang_timeout python3 script.py 10 "out_$round$pair" "${second_start_ms}e-3" >> stdout 2>> stderr &
  done
  wait
  wrong_line=$(awk '$2 != $4' stdout | head -n 1)
  [ -z "$wrong_line" ] || report_failure "in round $round, a script has the other one's result: $wrong_line"
done
[ -s stdout ] || report_setup_error "no script has a result: $(tail -n 1 stderr)"
report_pass "all $(wc -l < stdout) results belong to their own scripts"
