#!/bin/bash
# Each row's cell names the control file of its own basin, and the model reads recharge.txt beside it. During the run,
# the user regenerates every basin's recharge.txt.
# Expected: a nonzero status. Release 0.3.0 fails the later members.
# CONTROL=1 lets the cells name the directories.
source "$(dirname "$0")/../../lib/serial.sh"

write_recharge() { for basin in basin_*; do echo "$1" > "$basin/recharge.txt"; done; }
echo x,control_file > table.csv
for x in $(seq 12); do
  mkdir "basin_$x"
  echo recharge.txt > "basin_$x/model.nam"
  echo "$x,basin_$x$([ -n "${CONTROL:-}" ] || echo /model.nam)" >> table.csv
done
write_recharge 1
cat > run.sh <<SCRIPT
cat basin_\$1/\$(cat basin_\$1/model.nam) > head.txt
[ \$1 -le 4 ] || until [ -e $PWD/continue ]; do sleep 0.1; done
SCRIPT
printf '%s\n' 'order = "id"' '[[site]]' 'name = "home"' 'workers = 1' > sites.toml
timeout -k 5 $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv --output-column head=head.txt \
  --discard-stdout -- sh -e run.sh '{x}' '{control_file}' 2> stderr &
run_pid=$!
wait_for_saved_count out 2
sleep 3
write_recharge 2
touch continue
wait $run_pid
exit_status=$?
report_job_outcome '$5 == 1' "have the new recharge, and the others the old"
