#!/bin/bash
# A study has a stochastic stage with a store=site field. The host that has the fields leaves the configuration, as stores.md allows,
# and `--append` adds rows that read them. The run never ends, and names no remedy.
# Promises: CF1 and T17 (hosts may be removed between runs), CF3; stores.md: "earlier fields stay where they are, and readers find them".
# Expected: the new rows get the fields, or the run ends with a nonzero status and names the `retry`.
# Cause: ChunkRouter calls the blob unavailable (HasUnservedStores). After the restoration has differed, StudyPlanner::DropRepetition marks
# it available, and HandleUnavailableField ignores later reports. No gateway will ever read that host, so the readers return for ever.
# CONTROL=1 keeps the host.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cat > study.toml <<'STUDY'
table = "events.csv"
[[stage]]
name = "spinup"
table = "basins.csv"
command = ["sh", "-c", "od -An -N8 -tu8 /dev/urandom > state.txt", "sh", "{basin}"]
output_file = ["state=state.txt,store=site"]
[[stage]]
name = "event"
join = { spinup = "basin" }
command = ["sh", "-c", "cat $1", "sh", "{spinup.state}", "{storm}"]
STUDY
printf '%s\n' basin east west > basins.csv
printf '%s\n' basin,storm east,1 west,2 > events.csv
# run_study SECONDS HOST [OPTION...] runs the study with HOST as the only one of the site campus.
run_study() {
  write_settings
  printf '[[site]]\nname = "lab"\nworkers = 0\naddress = "127.0.0.1"\nfirst_port = 20000\n' >> sites.toml
  add_ssh_site campus 21000 "$2"
  run_on_host 127.0.0.1 timeout -k 5 "$1" metacomm run --config "$work_directory/sites.toml" --output "$output_directory" \
    --study "$work_directory/study.toml" "${@:3}" > command.log 2>&1
}
run_study $hang_timeout 127.0.0.2 || report_setup_error "the first run failed: $(tail -n 2 command.log)"

echo east,3 >> events.csv
host=127.0.0.3
[ -z "${CONTROL:-}" ] || host=127.0.0.2
run_study 45 $host --append
exit_status=$?
((exit_status != 124 && exit_status != 137)) || report_failure "one appended row has not ended the run within 15 reissue_timeouts"
report_pass "status $exit_status: $(tail -n 1 command.log)"
