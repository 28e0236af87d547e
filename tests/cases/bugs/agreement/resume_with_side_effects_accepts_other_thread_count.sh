#!/bin/bash
# Members write files outside their scratch directories, and their results depend on the thread count, which a resume changes.
# Expected: one value in all results, or a refusal.
# CONTROL=1 has no side effect.
source "$(dirname "$0")/../../lib/serial.sh"

note="$PWD/note.{x}"
[ "${CONTROL:-0}" != 1 ] || note="note.{x}"
command=(--workers 1 --table table.csv --append --output-column 'threads=-,shape=scalar' --discard-stdout -- sh -c "env | sed -n 's/^OMP_NUM_THREAD.=//p' | tee $note")
write_table 2
OMP_NUM_THREADS=2 run_job "$hang_timeout" "${command[@]}"
require_success "the first run"
write_table 4
OMP_NUM_THREADS=4 resume_job "$hang_timeout" "${command[@]}"
report_job_outcome "\$4 == 2" "have the other thread count"
