#!/bin/bash
# A finished run has store=site fields at an ssh site. Its directory is the first on a new disk, and is copied to another host's new disk,
# where it gets the same inode number. `clean` of that copy has status 0, and deletes the original's only fields.
# Promises: L16 (nothing done with a copy changes the original); stores.md: "`clean` is refused in it".
# Expected: `clean` refuses, and the original keeps its fields.
# Cause: IsLaunchedDirectory (src/launcher/ownership/store_continuity.cc) compares only the inode number, without a creation time or a
# file system's id. The store's owner file has the location that the copy's job.json has too.
# CONTROL=1 creates another directory on the second disk first.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

for host in 127.0.0.{1,4}; do mount -t tmpfs tmpfs disks/$host/home || report_setup_error "mount failed"; done
release_resources() { umount -l "$work_directory"/disks/127.0.0.{1,4}/home; }
{ echo row; seq 0 9; } > rows.csv
# run_metacomm HOST ARGUMENT... writes ./command.log, and returns the command's exit status.
run_metacomm() { run_on_host "$1" timeout $hang_timeout metacomm "${@:2}" > command.log 2>&1; }
get_message() { tail -n 2 command.log | tr '\n' ' '; }

write_settings
printf '[[site]]\nname = "lab"\nworkers = 0\naddress = "127.0.0.1"\nfirst_port = 20000\n' >> sites.toml
add_ssh_site campus 21000 127.0.0.2
run_metacomm 127.0.0.1 run --quiet --config "$work_directory/sites.toml" --output "$output_directory" \
  --table "$work_directory/rows.csv" --output-column grid=-,shape=N,store=site -- seq 0 '{row}' || report_setup_error "$(get_message)"
[ -z "${CONTROL:-}" ] || mkdir disks/127.0.0.4/home/other
cp -a disks/127.0.0.1/home/out disks/127.0.0.4/home/ || report_setup_error "cp failed"
run_metacomm 127.0.0.1 verify "$output_directory" --stored-fields || report_setup_error "the original lacks fields: $(get_message)"

run_metacomm 127.0.0.4 clean "$output_directory"
clean_message=$(get_message)
run_metacomm 127.0.0.1 verify "$output_directory" --stored-fields && report_pass "the original has its fields; clean said: $clean_message"
report_failure "clean of the copy said: $clean_message The original: $(get_message)"
