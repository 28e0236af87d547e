#!/bin/bash
# A table run with replicas loses its output directory. The user has corrected one row, and continues with `run --adopt
# --accept-changes`. That is refused once, and the user repeats the command.
# Expected: every exported row has the result of its own parameters, or every run is refused.
# CONTROL=1 keeps the output directory.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
printf '%s\n' x 1 2 3 4 5 6 > table.csv
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "$@" \
    --table "$work_directory/table.csv" --output-column y=y.txt --discard-stdout -- sh -c 'sleep 1; echo $(({x} * 10)) > y.txt'
}
run_table || report_setup_error "the first run has exit status $?"
[ -n "${CONTROL:-}" ] || rm -rf "$origin_home/out"
sed -i 's/^3$/33/' table.csv

exit_statuses=()
for attempt in 1 2; do
  run_table --adopt --accept-changes
  exit_statuses+=($?)
done
run_on_origin metacomm export out > export.csv || report_pass "exit statuses ${exit_statuses[*]}, and the export is refused"
wrong_rows=$(awk -F, '$2 == "saved" && $4 != 10 * $3' export.csv)
[ -z "$wrong_rows" ] && report_pass "exit statuses ${exit_statuses[*]}, and every result matches its row"
report_failure "exit statuses ${exit_statuses[*]}; the export has unit_id,status,x,y = $wrong_rows, but y must be 10 x"
