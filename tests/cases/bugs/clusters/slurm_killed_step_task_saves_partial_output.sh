#!/bin/bash
# Each member of a Slurm site is a script that calls `srun model.sh`, and then copies the model's output. One model is
# killed from outside while it runs. With CONTROL=1, the script runs the model without srun, and it is killed all the
# same.
# Expected: the member runs again, and all three results have ten values.
source "$(dirname "$0")/../../lib/clusters.sh"

start_slurm
write_slurm_sites
echo 'unobserved = { inputs = [], side_effects = false }' >> sites.toml
sed -i 's/^workers = 2/workers = 1/' sites.toml
write_table 3
launcher=srun
[ -z "${CONTROL:-}" ] || launcher=
cat > model.sh <<SCRIPT
#!/bin/sh
for step in \$(seq 10); do
  echo "\$1" >> series.txt
  [ "\$1 \$step" != "2 3" ] || echo \$\$ >> $PWD/model_pids
  sleep 0.3
done
SCRIPT
printf '#!/bin/sh\n%s %s "$1"\ncp series.txt out.txt\n' "$launcher" "$PWD/model.sh" > member.sh
chmod +x model.sh member.sh
timeout -k 5 $hang_timeout metacomm run --quiet --config sites.toml --output out --table table.csv --output-column values=out.txt -- \
  "$PWD/member.sh" {x} 2> stderr &
run_pid=$!
wait_until $hang_timeout test -s model_pids || report_setup_error "the second member did not start: $(tail -n 1 stderr)"
kill -KILL "$(head -n 1 model_pids)" || report_setup_error "the model has already ended"
wait $run_pid
exit_status=$?

incomplete_count=$(count_saved_rows out 'split($5, values, " ") != 10')
summary="exit status $exit_status; $incomplete_count of $(count_saved_rows out) saved results have fewer than ten values"
((exit_status == 0 && incomplete_count == 0)) && report_pass "$summary"
report_failure "$summary"
