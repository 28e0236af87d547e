#!/bin/bash
# Each member of a Slurm site is a script that calls `srun model.sh`, and the model reads a data file by its absolute
# path. The file is edited while the job runs. With CONTROL=1, the script runs the model without srun.
# Expected: exit status 2 without a result of the new version.
source "$(dirname "$0")/../../lib/clusters.sh"

start_slurm
write_slurm_sites
write_table 30
mkdir basin
echo 1 > basin/scale.txt
echo "unobserved = { inputs = [\"$PWD/basin\"], side_effects = false }" >> sites.toml
launcher=srun
[ -z "${CONTROL:-}" ] || launcher=
printf '#!/bin/sh\nsleep 0.3\nprintf $(($1 * $(cat %s)))\n' "$PWD/basin/scale.txt" > model.sh
# The last member waits for the edit. The observer ignores paths below /proc.
cat > member.sh <<SCRIPT
#!/bin/sh
until [ \$1 != 30 ] || [ -e /proc/$$/cwd/is_edited ]; do sleep 0.1; done
$launcher $PWD/model.sh \$1
SCRIPT
chmod +x model.sh member.sh
timeout -k 5 $hang_timeout metacomm run --config sites.toml --output out --table table.csv -- "$PWD/member.sh" {x} 2> stderr &
run_pid=$!
wait_for_saved_count out 4
echo 1000 > basin/scale.txt
touch is_edited
wait $run_pid
exit_status=$?

new_count=$(count_saved_rows out '$4 != $3')
summary="exit status $exit_status; $(count_saved_rows out '$4 == $3') results of the old file and $new_count of the new"
((exit_status == 2 && new_count == 0)) && grep -q scale.txt stderr && report_pass "$summary"
report_failure "$summary"
