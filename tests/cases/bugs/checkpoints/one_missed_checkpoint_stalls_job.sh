#!/bin/bash
# A member needs five hosts with a time limit of 30 s, and writes its restart file only on --checkpoint-signal. On the
# third host, that write is slow once, and the host is killed at its limit first. The other hosts get SIGTERM once
# the member runs, so that their checkpoints do not race with the limit.
# Expected: the fourth host continues from the second host's checkpoint, and the job completes.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.sh <<'SCRIPT'
#!/bin/sh
# Usage: model.sh MEMBER DIRECTORY
host_count=0
[ ! -e state.rst ] || read word host_count < state.rst
trap 'if test -e "$2/is_slow"; then sleep 1000; fi; echo hosts $((host_count + 1)) > state.rst; exit 0' USR1
echo "$host_count" >> "$2/starts"
[ "$host_count" -lt 4 ] || exit 0
while :; do sleep 0.05; done
SCRIPT
chmod +x model.sh
touch starts
printf 'member\n0\n' > members.csv
printf '[[site]]\nname = "lab"\nworkers = 0\n' > sites.toml
metacomm run --quiet --config sites.toml --output out --table members.csv --checkpoint state.rst \
  --checkpoint-signal USR1 -- ./model.sh '{member}' "$PWD" 2> stderr &
wait_until $hang_timeout has_status out "status['state'] in ('running', 'stalled')" || report_setup_error "the job did not start"
is_complete() { has_status out "status['state'] == 'complete'"; }
has_started_or_exited() { (($(wc -l < starts) > start_count)) || ! is_job_running $host_pid; }
for host in {1..12}; do
  start_count=$(wc -l < starts)
  rm -f is_slow
  ((start_count == 2 && !${CONTROL:-0})) && touch is_slow
  kill_time=$((SECONDS + 31))
  metacomm worker --job out --time-limit 30s -- $(cat out/table_program) &> /dev/null &
  host_pid=$!
  wait_until 30 has_started_or_exited
  if [ -e is_slow ]; then
    sleep $((kill_time > SECONDS ? kill_time - SECONDS : 0))
    is_job_running $host_pid && kill -KILL $host_pid
  elif [ "$(tail -n 1 starts)" = 4 ]; then
    wait_until $hang_timeout is_complete
    break
  else
    is_job_running $host_pid && kill -TERM $host_pid
  fi
  wait $host_pid
done 2> /dev/null
summary="checkpoints from which the attempts started on $host hosts: $(paste -sd ' ' starts);"
summary+=" $(metacomm status out | head -1)"
is_complete && report_pass "$summary"
report_failure "$summary"
