#!/bin/bash
# 32 workers at the master's site read stored fields of 2.2 MB from another site, over a slow link. Small results of that
# site then reach the master only after all of them.
# Promise: B9 and B10, a site is not stalled by its link where the job's data would fit.
# Expected: the results are saved before half of the fields' 70 MB have crossed.
# Cause: chunks entered the link's queue at once, and ResultRelay sends only while that queue has room.
# CONTROL=1 stores fields of 2 kB.
source "$(dirname "$0")/../../lib/barrier.sh"

row_count=32
field_size=$(is_control && echo 2000 || echo 2200000)
{ echo id; seq $row_count; } > table.csv
# Some of them use the gateway that has the store.
{ echo id; seq 10; } > gauge.csv
cat > study.toml <<EOF
table = "table.csv"
[[stage]]
name = "flood"
gpus = 1
command = ["sh", "-c", "head -c $field_size /dev/urandom > depth.bin; echo 1"]
output_column = ["peak=-,shape=scalar"]
output_file = ["depth=depth.bin,store=site"]
[[stage]]
name = "loss"
memory = "2GiB"
# It selects every row, so all readers become ready together.
highest = { count = $row_count, by = ["flood.peak"] }
command = ["wc", "-c", "{flood.depth}"]
[[stage]]
name = "gauge"
table = "gauge.csv"
gpus = 1
command = ["sh", "-c", "until [ -e $barrier_path ]; do sleep 0.1; done"]
EOF
cat > sites.toml <<EOF
[[site]]
name = "home"
emulate_hosts = { count = 1, cores = 32, memory = "128GiB" }
[[site]]
name = "away"
emulate_hosts = { count = 1, cores = 12, memory = "1GiB", gpus = 12 }
[[link]]
sites = ["home", "away"]
emulate = { bandwidth = "4Mbit/s", delay = "20ms" }
EOF
start_job --study study.toml --config sites.toml
format_stage_query() { echo "next(stage for stage in status['stages'] if stage['name'] == '$1')"; }
wait_until "$hang_timeout" has_status out "status['sites'][0]['store_fetched_bytes'] >= $field_size" ||
  report_setup_error "no stored field has crossed the link"
release_barrier
fetched_mb="status['sites'][0]['store_fetched_bytes'] // 1000000"
is_saved="$(format_stage_query gauge)['saved_count'] + $(format_stage_query gauge)['provisional_count'] == 10"
wait_until $((3 * hang_timeout)) has_status out "$is_saved or $fetched_mb >= 35" || report_failure "the study makes no progress"
has_status out "$is_saved" || report_failure "the results are not saved after $(query_status out "$fetched_mb") MB of fields"
report_pass "the results are saved after $(query_status out "$fetched_mb") MB of fields"
