#!/bin/bash
# A member writes its restart file at every fifth step, including the step at which it has restarted. At step 7 its
# solver exceeds a processor time limit and gets SIGKILL, in every attempt.
# Expected: the member fails after about 12 kills at the same step, and the job ends with status 1.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.sh <<'SCRIPT'
#!/bin/sh
# Usage: model.sh MEMBER TRACE_PATH REWRITES_RESTART_FILE
first_step=$(cat state.rst 2> /dev/null || echo 0)
echo "$1 $first_step" >> "$2"
for step in $(seq "$first_step" 9); do
  if [ $((step % 5)) = 0 ] && { [ "$3" = 1 ] || [ "$step" != "$first_step" ]; }; then
    echo "$step" > state.tmp && mv state.tmp state.rst
  fi
  if [ "$1" = 2 ] && [ "$step" = 7 ]; then sh -c 'ulimit -t 1; while :; do :; done' || exit; fi
done
echo 10
SCRIPT
chmod +x model.sh
printf 'member\n0\n1\n2\n3\n' > members.csv
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
touch starts
metacomm run --quiet --config sites.toml --output out --table members.csv --checkpoint state.rst -- \
  ./model.sh '{member}' "$PWD/starts" $((1 - ${CONTROL:-0})) 2> stderr &
run_pid=$!
count_continuations() { grep -c '^2 5$' starts; }
has_ended_or_looped() { ! is_job_running $run_pid || (($(count_continuations) >= 40)); }
wait_until $hang_timeout has_ended_or_looped || report_setup_error "only $(count_continuations) attempts within $hang_timeout s"

summary="$(count_continuations) attempts started at step 5;"
summary+=" $(query_status out "'state {state}, saved_count {saved_count}, failed_count {failed_count}'.format(**status)")"
is_job_running $run_pid && report_failure "$summary"
wait $run_pid
(($? == 1)) || report_setup_error "unexpected end: $summary"
report_pass "$summary"
