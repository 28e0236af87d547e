#!/bin/bash
# The results fill the disk of the output directory, so a replica takes over and finishes the job. The site has spares.
# Expected: `run` has status 0 only if the output directory has every result. Otherwise it waits for space, or has status 3
#   and says that the directory lacks results, as it does at a site without spares.
# CONTROL=1 uses a disk that is large enough.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

row_count=60
write_settings
add_ssh_site a 9000 127.0.0.{2..7}
member_seconds=0.3 write_table $row_count
echo 'head -c 200000 /dev/urandom > grid.bin' >> member.sh
mount -t tmpfs -o size=$([ -n "${CONTROL:-}" ] && echo 128m || echo 8m) none disks/127.0.0.1/home ||
  report_setup_error "cannot mount a tmpfs"
attempt_count=0
while ((SECONDS < 80 && attempt_count < 8)); do
  ((++attempt_count))
  start_run 127.0.0.1 "${table_options[@]}" --output-file grid.bin
  wait_for_exit 25 || report_pass "attempt $attempt_count: run waits for space"
  saved_count=$(run_on_host 127.0.0.1 metacomm export "$output_directory" --fields stdout 2> /dev/null | grep -c '^[0-9]*,saved')
  [ $exit_status != 0 ] || ((saved_count == row_count)) ||
    report_failure "attempt $attempt_count: exit status 0 and state $(query_host_status 127.0.0.1 "status['state']"), but the output directory has $saved_count of $row_count results"
  for host in "${all_hosts[@]}"; do kill_host $host; restore_host $host; done
  rm -rf disks/*/home/out disks/*/home/.metacomm disks/*/registry
done
report_pass "in $attempt_count attempts, the exit status was 0 only with all results"
