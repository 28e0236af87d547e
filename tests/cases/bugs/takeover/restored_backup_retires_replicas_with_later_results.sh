#!/bin/bash
# A finished table run is backed up, and then gets 4 more rows with --append. The backup is restored, and resumed with two other
# replica hosts. The launcher asks the old replicas, which have a later epoch and table, but takes the backup's committed end for
# the latest log. It retires them, and has status 0 with 4 of 8 results. --adopt then refuses the only copies of the other 4.
# Expected: the resume is refused, as with the same hosts (CHANGELOG.md), or --adopt with the old hosts restores all 8 results.
# CONTROL=1 keeps the hosts.
source "$(dirname "$0")/../../lib/moved_replicas.sh"

cp -a disks/127.0.0.1/home/out backup
cp rows.csv short.csv
seq 4 7 >> rows.csv
cp rows.csv long.csv
run_table 127.0.0.{2,3} --append
require_exit_status 0
export_results > saved.csv

remove_output_directory
cp -a backup disks/127.0.0.1/home/out
cp short.csv rows.csv
if [ -n "${CONTROL:-}" ]; then run_table 127.0.0.{2,3}; else run_table 127.0.0.{4,5}; fi
resume_status=$exit_status

remove_output_directory
cp long.csv rows.csv
run_table 127.0.0.{2,3} --adopt
[ "$exit_status" = 0 ] && export_results | cmp -s - saved.csv &&
  report_pass "the resume has exit status $resume_status, and --adopt restores all 8 results"
report_failure "the resume has exit status $resume_status, and --adopt has $exit_status: $(tail -n 1 127.0.0.1.log)"
