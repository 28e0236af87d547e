#!/bin/bash
# Two wrappers that work in a copy of the model's directory: one runs `gunzip forcing.txt.gz`, and one resets its state
# with `cp state.initial state.txt` while both files have equal contents. All of these are shared inputs above 64 KiB.
# Expected: every member is saved.
# CONTROL=1 makes the files smaller than 64 KiB, so that they are copied.
source "$(dirname "$0")/../../lib/serial.sh"

line_count=$([ -n "${CONTROL:-}" ] && echo 1000 || echo 100000)
mkdir compressed_model restarted_model
seq "$line_count" | gzip > compressed_model/forcing.txt.gz
echo 'gunzip forcing.txt.gz; wc -l < forcing.txt > count.txt' > compressed_model/run.sh
seq "$line_count" | tee restarted_model/state.initial > restarted_model/state.txt
echo 'cp state.initial state.txt; wc -l < state.txt > count.txt' > restarted_model/run.sh
write_table 4

problems=()
for model in compressed_model restarted_model; do
  cp -r $model serial_$model && (cd serial_$model && sh -e run.sh) || report_setup_error "$model fails without metacomm"
  run_job $hang_timeout --workers 2 --table table.csv --shared-input $model:. --output-column count=count.txt --discard-stdout \
    -- sh -e run.sh {x}
  ((exit_status == 0 && $(count_saved_rows out "\$4 == $line_count") == 4)) ||
    problems+=("$model has exit status $exit_status ($(metacomm failures out | grep -m 1 -E '^[0-9]+ units?:'));")
done
((${#problems[@]} == 0)) && report_pass "both wrappers give the serial values"
report_failure "${problems[*]}"
