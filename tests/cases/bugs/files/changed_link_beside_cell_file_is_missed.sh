#!/bin/bash
# Each row's cell names the control file of its own basin. The model reads recharge.txt beside it, a link to
# recharge_v1.txt. After the run, the user points the links to recharge_v2.txt, and appends rows.
# Expected: status 2.
# CONTROL=1 overwrites recharge_v1.txt instead.
source "$(dirname "$0")/../../lib/serial.sh"

for basin in basin_{1..8}; do
  mkdir "$basin"
  echo recharge.txt > "$basin/model.nam"
  echo 1 > "$basin/recharge_v1.txt"
  echo 2 > "$basin/recharge_v2.txt"
  ln -s recharge_v1.txt "$basin/recharge.txt"
done
echo 'cat "basin_$1/$(cat "$2")" > head.txt' > run.sh
write_rows() { (echo x,control_file; seq "$1" | sed 's|.*|&,basin_&/model.nam|') > table.csv; }
run_arguments=(--workers 2 --table table.csv --output-column head=head.txt --discard-stdout
  -- sh -e run.sh '{x}' '{control_file}')
write_rows 4
run_job $hang_timeout "${run_arguments[@]}"
require_success "the first run"
for basin in basin_*; do
  if [ -n "${CONTROL:-}" ]; then echo 2 > "$basin/recharge.txt"; else ln -sf recharge_v2.txt "$basin/recharge.txt"; fi
done
write_rows 8
resume_job $hang_timeout --append "${run_arguments[@]}"
report_job_outcome '$5 == 2' "have the old recharge, and the others the new"
