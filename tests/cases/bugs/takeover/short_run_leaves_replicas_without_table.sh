#!/bin/bash
# A short table run with replicas ends with status 0. In some launches the end is committed without the wait for table.bin, so
# export fails on the replicas' hosts. It is a race, so four loops start new runs for 25 s.
# Expected: `metacomm export` works on a replica's host with the original output path (docs/takeover.md).
# CONTROL=1 makes the member sleep for 0.5 s.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

# repeat_runs INDEX appends a line to ./launches for each run, and to ./failures for each failed export.
repeat_runs() {
  local host count=0
  while ((SECONDS < 25)) && [ ! -s failures ]; do
    output_directory=$work_directory/home/out$1-$((++count))
    run_on_host 127.0.0.1 metacomm run --quiet --config "$work_directory/sites$1.toml" --output "$output_directory" \
      "${table_options[@]}" -- "${program[@]}" 2>> run.log || continue
    echo >> launches
    for host in 127.0.0.{2,3}; do
      run_on_host "$host" metacomm export "$output_directory" > /dev/null 2> "export$1.log" ||
        echo "$host: $(tail -n 1 "export$1.log")" >> failures
    done
  done
}
write_table 1
program=(printf %s '{row}')
[ -z "${CONTROL:-}" ] || program=(sh -c 'sleep 0.5; printf %s {row}')
loop_pids=()
for index in 0 1 2 3; do
  write_settings $'observe = false\nunobserved = { inputs = [], side_effects = false }'
  add_ssh_site a $((9000 + 200 * index)) 127.0.0.{2,3}
  mv sites.toml sites$index.toml
  repeat_runs $index &
  loop_pids+=($!)
done
wait "${loop_pids[@]}"
[ -s launches ] || report_setup_error "no run has exit status 0: $(tail -n 1 run.log)"
[ -s failures ] && report_failure "within $(wc -l < launches) runs, export fails on $(head -n 1 failures)"
report_pass "both replicas export after each of $(wc -l < launches) runs"
