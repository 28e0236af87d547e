#!/bin/bash
# A member needs five hosts with a time limit of 6 s, and writes its restart file only on --checkpoint-signal. On the
# third host, that write is slow once, and the host is killed at its limit first.
# Expected: the fourth host continues from the second host's checkpoint, and the job completes.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.sh <<'SCRIPT'
#!/bin/sh
# Usage: model.sh MEMBER DIRECTORY
host_count=$(cat state.rst 2> /dev/null || echo 0)
echo "$host_count" >> "$2/starts"
[ "$host_count" -lt 4 ] || exit 0
trap 'if test -e "$2/is_slow"; then sleep 10; fi; echo $((host_count + 1)) > state.rst; exit 0' USR1
while :; do sleep 0.05; done
SCRIPT
chmod +x model.sh
touch starts
printf 'member\n0\n' > members.csv
printf '[[site]]\nname = "lab"\nworkers = 0\n' > sites.toml
metacomm run --quiet --config sites.toml --output out --table members.csv --checkpoint state.rst \
  --checkpoint-signal USR1 -- ./model.sh '{member}' "$PWD" 2> stderr &
wait_until $hang_timeout has_status out "status['state'] in ('running', 'stalled')" || report_setup_error "the job did not start"
for host in 1 2 3 4 5 6 7 8; do
  rm -f is_slow
  ((host == 3 && !${CONTROL:-0})) && touch is_slow
  timeout --foreground -s KILL 6.2 metacomm worker --job out --time-limit 6s -- $(cat out/table_program) &> /dev/null
  sleep 0.5
  has_status out "status['state'] == 'complete'" && break
  ((host > 2 || $(wc -l < starts) == host)) || report_setup_error "host $host did not run the member"
done

summary="checkpoints from which the attempts started on $host hosts: $(paste -sd ' ' starts);"
summary+=" $(metacomm status out | head -1)"
has_status out "status['state'] == 'complete'" && report_pass "$summary"
report_failure "$summary"
