#!/bin/bash
# Each member stores a field of a few bytes. `preflight` projects a store far below `store_size`, and has status 0. The run then
# stops with status 1 for a full store, which counts 4 KiB for each field.
# Promises: SO12 (preflight projects each store's size).
# Expected: the run completes, or preflight reports that store_size is too small.
# Cause: src/launcher/preflight/preflight.cc and src/study/preflight/study_preflight.cc add BlobId::size, not GetDiskSize.
# CONTROL=1 has a store_size that holds the blocks.
source "$(dirname "$0")/../../lib/single_host.sh"

write_table 2000
write_local_site 2
if is_control; then echo 'store_size = "20MB"'; else echo 'store_size = "4MB"'; fi >> sites.toml
arguments=(--config sites.toml --table table.csv --output-file "note=note.txt,store=site" -- sh -c 'echo "$1" > note.txt' sh "{x}")
timeout $hang_timeout metacomm preflight "${arguments[@]}" > preflight.txt 2>&1
preflight_status=$?
run_job $hang_timeout "${arguments[@]}"
((exit_status == 0)) && report_pass "the run is complete"
{ ((preflight_status != 0)) || grep -q store_size preflight.txt; } && report_pass "preflight has reported: $(grep -i store preflight.txt | tr -s "\n " " ")"
report_failure "preflight: $(grep -i store preflight.txt | tr -s "\n " " "); the run has status $exit_status: $(tail -n 1 stderr)"
