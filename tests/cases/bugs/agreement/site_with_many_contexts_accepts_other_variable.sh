#!/bin/bash
# Each of 66 added workers has its own value of a harmless variable. A later one also has another RAIN_SCALE.
# Expected: every result has the first RAIN_SCALE, or the job has a nonzero status.
# CONTROL=1 adds 2 workers in place of 66.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir started
# With the first RAIN_SCALE, members wait for the barrier. The observer ignores paths below /proc.
cat > model.sh <<MODEL
: > /proc/$$/cwd/started/\$SLOT
until [ \$RAIN_SCALE != 10 ] || [ -e $barrier_path ]; do sleep 1; done
printf \$((RAIN_SCALE * \$1))
MODEL
write_table 400
export RAIN_SCALE=10 SLOT=0
write_local_site 1
sed -i '1i live_variables = ["SLOT", "RAIN_SCALE"]' sites.toml
job_timeout=$((3 * hang_timeout)) start_job --config sites.toml --table table.csv -- sh model.sh {x}
add_worker() { SLOT=$1 metacomm worker --job out --site home --count 1 -- $(cat out/table_program) > worker.log 2>&1 & }
wait_for_slot() { wait_until $hang_timeout test -e started/$1 || report_setup_error "worker $1 has started no member: $(cat worker.log)"; }
wait_for_slot 0
slots=$(seq $(is_control && echo 2 || echo 66))
for slot in $slots; do add_worker $slot; done
for slot in $slots; do wait_for_slot $slot; done
RAIN_SCALE=20 add_worker 100
wait_for_saved_count out 1
release_barrier
wait_for_job
report_job_outcome '$4 == 10 * $3' "come from the second RAIN_SCALE"
