#!/bin/bash
# Each member of a job with two sites archives a file. The user gives `cancel --drain` while the second site's first
# member runs.
# Expected: the job stops once the running members have finished.
# CONTROL=1 archives nothing.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir archive
cat > model.sh <<SCRIPT
if [ "\$METACOMM_SITE" = away ]; then flock --shared '$PWD/barrier.lock' true; else sleep 0.3; fi
${CONTROL:+#} echo done > '$PWD/archive/'"\$1"
printf "\$1"
SCRIPT
write_ssh_site
write_table 1000
exec 9> barrier.lock
flock 9
metacomm run --quiet --config sites.toml --output out --table table.csv -- sh model.sh '{x}' 9>&- &
wait_until $hang_timeout has_status out "status['saved_count'] >= 2 and status['sites'][1]['running_count'] == 1" ||
  report_setup_error "the second site runs no member"
timeout $hang_timeout metacomm cancel --drain out 9>&- &
drain_pid=$!
wait_until $hang_timeout has_status out "status['state'] == 'paused'" || report_setup_error "the job is not paused"
flock --unlock 9
wait $drain_pid && report_pass "the job has stopped"
report_failure "cancel --drain has not ended after $hang_timeout s; running_count and backlog_count of the sites:" \
  "$(query_status out "[(site['running_count'], site['backlog_count']) for site in status['sites']]")"
