#!/bin/bash
# After an upgrade, the user copies a run of an earlier release that has no replicas, and first tries to append rows to
# the copy, at an ssh site. Then the user does the same with the original. A run of release 0.3.0 behaves alike.
# Expected: the original resumes with status 0.
# CONTROL=1 repeats the original's command once before it is copied.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
sed -i '1i log_replicas = 0' sites.toml
printf '%s\n' x 1 2 3 > "$origin_home/table.csv"
echo 5 > "$origin_home/factor.txt"
# The archive has the directory ./out, as release 0.2.0 wrote it with these files and arguments.
tar -C "$origin_home" -xf "$cases_directory/../released_runs/0.2.0/shared_input_finished.tar.xz" ||
  report_setup_error "tar failed"
run_table() {
  run_on_origin timeout -k 5 $((3 * hang_timeout)) metacomm run --quiet --config "$work_directory/sites.toml" --output "$1" --append \
    --table table.csv --shared-input factor.txt -- sh -c 'printf %s $(({x} * $(cat factor.txt)))'
}
[ -z "${CONTROL:-}" ] || run_table out || report_setup_error "the repeated command has exit status $?"
cp -a "$origin_home/out" "$origin_home/trial"

# Gateways store the commit point once a second, so the run must take longer.
seq 4 1000 >> "$origin_home/table.csv"
run_table trial || report_setup_error "the run in the copy has exit status $?"
run_table out 2> run.log && report_pass "the original has resumed"
report_failure "the original has exit status $?: $(head -n 1 run.log)"
