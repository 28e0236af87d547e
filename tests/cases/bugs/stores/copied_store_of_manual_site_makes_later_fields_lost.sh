#!/bin/bash
# A manual site has store=site fields. The user copies its store, as the message of `verify --stored-fields` asks, and later
# appends rows. The copy lacks the new fields, which are intact at the site. `verify --stored-fields` calls them lost, and
# `retry --lost-fields` discards their results, with status 0.
# Promises SO5, SO10 and L13: for a manual site, the message names the directory to which to copy its store, and only
# members that have lost a field are discarded.
# Expected: `retry --lost-fields` discards nothing.
# Cause: RunStores::ListLocations gives no location and no error once the local path of the store exists, and
# TransferSiteBlobs takes that for a loss.
# CONTROL=1 leaves out the copy.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

printf '#!/bin/sh\nseq $1 $(($1 + 99)) > grid.txt\n' > member.sh
chmod +x member.sh
write_settings '[[site]]' 'name = "lab"' 'workers = 0' 'address = "127.0.0.1"' 'first_port = 20000' \
  '[[site]]' 'name = "campus"' 'launcher = "manual"' 'hosts = ["127.0.0.2"]' 'first_port = 21000'
metacomm init --config sites.toml --job job > /dev/null || report_setup_error "metacomm init failed"
run_metacomm() { run_on_host 127.0.0.1 timeout $hang_timeout metacomm "$@" > command.log 2>&1; }
# run_table ROW_COUNT
run_table() {
  { echo row; seq "$1"; } > rows.csv
  rm -f disks/127.0.0.1/home/out/table_program
  run_metacomm run --quiet --job "$work_directory/job" --output out --append --table "$work_directory/rows.csv" \
    --output-column grid=grid.txt,store=site -- "$work_directory/member.sh" '{row}' &
  local run_pid=$!
  wait_until $hang_timeout test -s disks/127.0.0.1/home/out/table_program || report_setup_error "$(cat command.log)"
  run_on_host 127.0.0.2 timeout $hang_timeout metacomm node --job "$work_directory/job" --output data \
    -- $(cat disks/127.0.0.1/home/out/table_program) > node.log 2>&1
  wait $run_pid || report_setup_error "the run failed: $(tail -n 1 command.log)"
}

run_table 5
run_metacomm verify out --stored-fields
target=$(grep -o 'copy its store to [^)]*' command.log | cut -d' ' -f5)
[ -n "$target" ] || report_setup_error "verify names no directory: $(cat command.log)"
if [ -z "${CONTROL:-}" ]; then
  mkdir -p disks/127.0.0.1/home/out/stores
  cp -a disks/127.0.0.2/home/data/stores/"${target##*/}" disks/127.0.0.1/home/out/stores/
  run_metacomm verify out --stored-fields || report_setup_error "the copy is not readable: $(cat command.log)"
fi
run_table 20
(($(find disks/127.0.0.2/home/data/stores -path '*/0/*' | wc -l) == 20)) || report_setup_error "the site lacks a field"

run_metacomm retry out --lost-fields
! grep -q 'will run again' command.log || report_failure "all 20 fields are intact at the site, but: $(cat command.log)"
report_pass "no result is discarded: $(cat command.log)"
