#!/bin/bash
# A job with replicas has finished with status 0, and `metacomm cancel` has confirmed that it is not running. The user
# replaces both hosts of its site, and appends rows.
# Expected: all 8 members are saved.
# CONTROL=1 replaces only one host.
source "$(dirname "$0")/../../lib/origin_host.sh"

mkdir -p disks/127.0.0.5/home
write_ssh_site
(echo x; seq 6) > table.csv
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out --append \
    --table "$work_directory/table.csv" -- sh -c 'sleep 0.3; printf {x}' 2> stderr
}
# About one run in three ends without this marker.
for _ in {1..10}; do
  run_table || report_setup_error "the run has exit status $?"
  [ -e "$origin_home/out/log/latest" ] || break
done
run_on_origin metacomm cancel out || report_setup_error "cancel failed"

sed -i s/127.0.0.2/127.0.0.4/ sites.toml
[ -n "${CONTROL:-}" ] || sed -i s/127.0.0.3/127.0.0.5/ sites.toml
seq 7 8 >> table.csv
run_table || report_failure "exit status $?: $(head -n 1 stderr | cut -c 1-120)"
(($(count_saved_rows "$origin_home/out" '$3 == $4') == 8)) || report_failure "results are missing"
report_pass "all 8 members are saved"
