#!/bin/bash
# A table run with replicas has finished. The user edits a row and gives --accept-changes, but that launch ends with
# status 2 before any master has started, because ssh rejects the key. The user then exports the saved results.
# Expected: the export has the 6 saved results with their own rows, or without the changed one.
# CONTROL=1 leaves the table unchanged.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
printf '%s\n' x 1 2 3 4 5 6 > table.csv
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "$@" \
    --table "$work_directory/table.csv" -- sh -c 'sleep 0.3; printf %s $(({x} * 10))'
}
run_table || report_setup_error "the first run has exit status $?"
[ -n "${CONTROL:-}" ] || sed -i 's/^3$/33/' table.csv
printf '#!/bin/sh\necho "user@host: Permission denied (publickey)." >&2\nexit 255\n' > mock_ssh
run_table --accept-changes && report_setup_error "the run has succeeded without ssh"

run_on_origin metacomm export out > export.csv 2> export.log
exit_status=$?
correct_count=$(awk -F, '$2 == "saved" && $4 == 10 * $3' export.csv | wc -l)
summary="the export has exit status $exit_status, and $correct_count correct results"
((exit_status == 0 && correct_count >= 5 && correct_count == $(grep -c ,saved, export.csv))) && report_pass "$summary"
report_failure "$summary: $(cut -c 1-110 export.log)"
