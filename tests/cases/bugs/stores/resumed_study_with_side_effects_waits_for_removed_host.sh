#!/bin/bash
# A deterministic first stage has a temporary field, and writes a log file outside its scratch directory. The study is cancelled, its dead
# host is replaced in the configuration, and the command is repeated. The run never ends, although the provisional rows could run again.
# Promises: CF1 and T17 (hosts may be removed between runs), ST13, CF3.
# Expected: the first stage runs again, and the study ends with status 0.
# Cause: ChunkRouter calls the blobs unavailable (HasUnservedStores), and StudyPlanner::HandleUnavailableField ignores a stage with side
# effects. No gateway will ever read that host, so the readers return for ever.
# CONTROL=1 keeps the host.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cat > study.toml <<STUDY
table = "events.csv"
[[stage]]
name = "runoff"
command = ["sh", "-c", "echo \$1 > flow.txt; echo done > $work_directory/logs/\$1", "sh", "{storm}"]
output_file = ["flow=flow.txt,store=temporary"]
[[stage]]
name = "flood"
command = ["sh", "-c", "[ \$(uname -n) = 127.0.0.3 ] || while ! echo > $work_directory/gate/open; do sleep 0.2; done; cat \$1", "sh", "{runoff.flow}"]
STUDY
mkdir logs
printf '%s\n' storm 1 > events.csv
# run_study SECONDS HOST runs the study with HOST as the only one of the site campus.
run_study() {
  write_settings
  printf '[[site]]\nname = "lab"\nworkers = 0\naddress = "127.0.0.1"\nfirst_port = 20000\n' >> sites.toml
  add_ssh_site campus 21000 "$2"
  run_on_host 127.0.0.1 timeout -k 5 "$1" metacomm run --config "$work_directory/sites.toml" --output "$output_directory" \
    --study "$work_directory/study.toml" > command.log 2>&1
}
run_study $hang_timeout 127.0.0.2 &
wait_for_host_status 127.0.0.1 "status['saved_count'] >= 1"
steer_job 127.0.0.1 cancel
wait

mkdir gate
host=127.0.0.2
[ -n "${CONTROL:-}" ] || { kill_host $host; host=127.0.0.3; }
run_study 50 $host || report_failure "status $?: $(grep saved command.log | tail -n 2 | tr '\n' ' ')"
report_pass "the study is complete"
