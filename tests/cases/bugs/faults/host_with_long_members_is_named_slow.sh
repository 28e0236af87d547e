#!/bin/bash
# K65. Three equal hosts run rows whose duration is a column. One gets only 4 long rows, as it can when long members start
# first. Another takes as long for such rows, and also runs short ones. The status calls the first slow, and suggests excluding it.
# Promise: docs/status.md, a warning names the hosts whose units take three times as long as on the other hosts.
# Expected: no warning.
# Cause: src/ensemble/master/slow_host_detector.cc compares raw durations within a class, as if hosts drew its units at random.
# CONTROL=1 makes all rows short.
# Expected failure: race
source "$(dirname "$0")/../../lib/single_host.sh"

{ echo duration; yes $(is_control && echo 0 || echo 5) | head -n 8; yes 0 | head -n 2000; } > table.csv
# Each host blocks after its quota of members. The observer ignores paths below /proc.
cat > model.sh <<MODEL
case \$METACOMM_HOST in second | third) quota=64 ;; *) quota=4 ;; esac
echo >> /proc/$$/cwd/count.\$METACOMM_HOST
[ \$(wc -l < /proc/$$/cwd/count.\$METACOMM_HOST) -le \$quota ] || sleep 1000
sleep \$1; echo 1
MODEL
write_local_site 1 'order = "id"'
start_job --config sites.toml --table table.csv -- sh model.sh '{duration}'
add_host() { metacomm worker --job out --host $1 --count 1 -- $(cat out/table_program) &> $1.log & }
wait_for_saved_count out 4
add_host second
wait_for_saved_count out 68
add_host third
wait_for_saved_count out 132
warning=$(query_status out "*[text for text in status['warnings'] if 'times as long' in text]")
[ -z "$warning" ] || report_failure "$warning"
report_pass "no host is called slow"
