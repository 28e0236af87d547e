#!/bin/bash
# A Slurm task prolog exports RAIN_SCALE, which the model reads, and a new ALLOCATION_TOKEN for each allocation. A member
# has saved a checkpoint when its allocation is cancelled, and the next one gets another RAIN_SCALE.
# Expected: the saved volume has one scale, or status 2 names RAIN_SCALE and nothing is saved.
# CONTROL=1 keeps RAIN_SCALE, and expects that the member continues.
source "$(dirname "$0")/../../lib/clusters.sh"

has_checkpoint() { find out batch -path '*/checkpoints/*' -type f -exec grep -lF "volume 10" {} + 2> /dev/null | grep -q .; }

start_slurm
write_slurm_sites
write_table 1
echo 1 > scale
cat > prolog <<SCRIPT
#!/bin/sh
echo "export RAIN_SCALE=\$(cat "$PWD/scale")"
echo "export ALLOCATION_TOKEN=\$\$"
SCRIPT
chmod +x prolog
sed -i -e '1i checkpoint_interval = "300ms"' -e "s|\"--time=10\"|&, \"--task-prolog=$PWD/prolog\"|" sites.toml
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
[ -e volume.rst ] || { echo >> /proc/$$/cwd/starts.log; echo volume \$((10 * RAIN_SCALE)) > volume.rst; }
until [ "\$SLURM_JOB_ID" != 1 ]; do sleep 0.1; done
read word volume < volume.rst
printf \$((volume + 10 * RAIN_SCALE))
SCRIPT
timeout -k 5 $hang_timeout metacomm run --quiet --config sites.toml --output out --table table.csv --checkpoint volume.rst \
  -- sh model.sh '{x}' 2> stderr &
run_pid=$!
wait_until $hang_timeout has_checkpoint || report_setup_error "no checkpoint was stored: $(tail -n 1 stderr)"
wait_until $hang_timeout has_status out "status['running_count'] and not status['sites'][1]['startable_count']"
[ -n "${CONTROL:-}" ] || echo 2 > scale
scancel 1
wait "$run_pid"
exit_status=$?
[[ -z ${CONTROL:-} && $exit_status = 2 && $(count_saved_rows out) = 0 ]] && grep -q 'differs from revision 1 in .RAIN_SCALE,' stderr &&
  report_pass "the second allocation is refused"
((exit_status == 0)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
volume=$(metacomm export out | awk -F, 'NR == 2 { print $4 }')
[ "$volume" = $((20 * $(cat scale))) ] || report_failure "exit status 0, and the volume $volume has both scales"
[ -z "${CONTROL:-}" ] || [ "$(wc -l < starts.log)" = 1 ] || report_failure "the member has started from the beginning"
report_pass "the volume $volume has one scale"
