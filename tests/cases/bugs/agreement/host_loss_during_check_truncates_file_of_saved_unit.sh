#!/bin/bash
# Each member writes its report to a shared directory. Site b has another variable, so one of its finished units is repeated
# for the check. The host that repeats it dies with the report half written, and stays down.
# Expected: that unit runs a last time, so every saved unit has a complete report.
# CONTROL=1 kills a host during a unit's first execution instead.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

mkdir reports
cat > member.sh <<SH
#!/bin/sh
# A slow start must leave site b some members. The observer ignores paths below /proc.
touch /proc/$$/cwd/has_begun.\$METACOMM_SITE
until [ -e /proc/$$/cwd/has_begun.b ]; do sleep 0.1; done
is_repeated=\$(test -e $PWD/reports/\$1 && echo 1 || echo 0)
echo begin > $PWD/reports/\$1
if [ \$METACOMM_SITE = a ] && $([ -n "${CONTROL:-}" ] && echo "[ \$1 -gt 10 ]" || echo "[ \$is_repeated = 1 ]") &&
  ln -s "\$HISTORY_HOST" $PWD/repeating_host 2> /dev/null; then
  sleep 100
fi
sleep 0.3
echo end >> $PWD/reports/\$1
echo \$1
SH
chmod +x member.sh
(echo row; seq 0 59) > rows.csv
program=("$PWD/member.sh" '{row}')
write_settings 'log_replicas = 0'
add_ssh_site a 9000 127.0.0.{2,3}
echo 'gateway_hosts = ["127.0.0.4"]' >> sites.toml
add_ssh_site b 9100 127.0.0.5
echo 'command_prefix = ["env", "BASIN=/data/basin"]' >> sites.toml
start_run 127.0.0.1 --table "$PWD/rows.csv"
wait_until $hang_timeout test -L repeating_host || report_setup_error "site a has repeated no unit: $(tail -n 2 127.0.0.1.log)"
kill_host "$(readlink repeating_host)"
wait_for_exit $hang_timeout
[ "$exit_status" = 0 ] || report_setup_error "exit status $exit_status: $(tail -n 2 127.0.0.1.log)"

truncated_reports=$(grep -L end reports/*)
[ -z "$truncated_reports" ] && report_pass "every report is complete"
report_failure "exit status 0, but $truncated_reports of a saved unit is truncated"
