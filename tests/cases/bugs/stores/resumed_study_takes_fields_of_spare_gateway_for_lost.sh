#!/bin/bash
# A site's gateway hosts fail during a study, so a spare stores the later store=site fields on its own disk. The hosts return, and the study
# completes. `--append`, with the same configuration, then says that those fields are lost, and names a `retry` that replaces saved rows.
# Promises: T10, CF2, ST17; stores.md: "earlier fields stay where they are, and readers find them".
# Expected: the new rows read the fields, which `verify --stored-fields` finds intact.
# Cause: a launch starts no spare, so no gateway reads its disk. ChunkRouter reports the blobs as missing all the same.
# CONTROL=1 leaves out the failure of the hosts.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cat > study.toml <<'STUDY'
table = "events.csv"
[[stage]]
name = "spinup"
table = "basins.csv"
command = ["sh", "-c", "sleep 0.5; od -An -N8 -tu8 /dev/urandom > state.txt", "sh", "{basin}"]
output_file = ["state=state.txt,store=site"]
[[stage]]
name = "event"
join = { spinup = "basin" }
where = ["storm>0"]
command = ["sh", "-c", "cat $1", "sh", "{spinup.state}", "{storm}"]
STUDY
{ echo basin; seq 60; } > basins.csv
printf '%s\n' basin,storm 1,0 > events.csv
write_settings
printf '[[site]]\nname = "lab"\nworkers = 0\naddress = "127.0.0.1"\nfirst_port = 20000\n' >> sites.toml
add_ssh_site campus 21000 127.0.0.{2..5}
hang_timeout=70
run_metacomm() { run_on_host 127.0.0.1 timeout -k 5 $hang_timeout metacomm "$@" > command.log 2>&1; }
run_study() { run_metacomm run --quiet --config "$work_directory/sites.toml" --output "$output_directory" --study "$work_directory/study.toml" "$@"; }
has_spare_fields() { find disks/127.0.0.{4,5} -path '*/stores/*/0/*' | grep -q .; }

run_study &
run_pid=$!
if [ -z "${CONTROL:-}" ]; then
  wait_for_host_status 127.0.0.1 "status['saved_count'] >= 3"
  for host in 127.0.0.{2,3}; do kill_host $host; done
  wait_until 40 has_spare_fields || report_setup_error "no spare has stored a field"
  for host in 127.0.0.{2,3}; do restore_host $host; done
fi
wait $run_pid || report_setup_error "the first run failed: $(tail -n 1 command.log)"
run_metacomm verify "$output_directory" --stored-fields || report_setup_error "fields are lost: $(tail -n 2 command.log)"

seq -f %g,1 60 >> events.csv
run_study --append || report_failure "all fields are intact, but status $?: $(tail -n 1 command.log)"
report_pass "the new rows have read the fields"
