#!/bin/bash
# Rows with --input files are appended to a running job, and the origin is lost as soon as the job has accepted them.
# The replicas have the inputs of all earlier rows, most of which are not computed yet.
# Expected: a replica takes over and saves further results.
# CONTROL=1 waits until takeover is available again.
source "$(dirname "$0")/../../lib/hosts.sh"

reissue_timeout=20s  # A stalled disk must not move the master while the job is extended.
origin_home=disks/127.0.0.1/home
mkdir $origin_home/rain
for x in $(seq 1000); do echo $x > $origin_home/rain/$x.txt; done
head -c 2000000 /dev/urandom > $origin_home/rain/1001.txt
for x in $(seq 1002 1100); do ln $origin_home/rain/1001.txt $origin_home/rain/$x.txt; done
{ echo x; seq 1000; } > $origin_home/table.csv
program=(sh -c 'sleep 0.2; wc -c < rain.txt')
options=(--table table.csv --input 'rain/{x}.txt:rain.txt')
write_site ssh 127.0.0.{2,3}
start_run 127.0.0.1 "${options[@]}"
wait_for_takeover_availability 127.0.0.1
seq 1001 1100 >> $origin_home/table.csv
start_run 127.0.0.1 "${options[@]}" --append
wait_for_host_status 127.0.0.1 "status['unit_count'] == 1100"
! is_control || { sleep 10; wait_for_takeover_availability 127.0.0.1; }
kill_host 127.0.0.1
sleep 1
saved_count=$(query_host_status 127.0.0.3 "status['saved_count']")
wait_until $hang_timeout has_host_status 127.0.0.3 "status['master_host'] != '127.0.0.1' and status['saved_count'] > $saved_count + 20" &&
  report_pass "a replica has taken over"
report_failure "no progress: $(query_host_status 127.0.0.3 "status['state'], status['message']")"
