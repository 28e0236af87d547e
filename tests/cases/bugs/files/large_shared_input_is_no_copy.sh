#!/bin/bash
# Two wrappers with a shared input of 300 MB. One compresses it with gzip. The other gives it the name that the model
# requires with `ln`; the model updates it under that name, and the wrapper reads it under the first.
# Expected: the values of a run in a copy of the directory.
# CONTROL=1 has 3 MB.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model
echo 0 > model/state.bin
truncate -s "$([ -n "${CONTROL:-}" ] && echo 3MB || echo 300MB)" model/state.bin
echo 'gzip -1 state.bin; echo $1 > flow.txt' > model/compress.sh
echo 'ln state.bin fort.10; echo $1 | dd of=fort.10 conv=notrunc; head -c 2 state.bin > flow.txt' > model/link.sh
write_table 2
problems=()
for wrapper in compress.sh link.sh; do
  run_job $hang_timeout --workers 2 --table table.csv --shared-input model:. --output-column flow=flow.txt --discard-stdout \
    -- sh -e $wrapper '{x}'
  correct_count=$(count_saved_rows out '$4 == $3')
  ((exit_status == 0 && correct_count == 2)) ||
    problems+=("$wrapper has exit status $exit_status and $correct_count of 2 correct results;")
done
((${#problems[@]} == 0)) && report_pass "both wrappers give the serial values"
report_failure "${problems[*]}"
