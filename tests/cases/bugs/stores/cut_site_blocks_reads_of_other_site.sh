#!/bin/bash
# A site is cut off while its members fetch stored fields from the master's site. A third site takes over its members, but
# never gets their inputs, although its own link is idle. The study stands still until the cut ends.
# Promises: S4 (one failed or slow site does not stop the others; idle sites take over a cut-off site's units).
# Expected: the third site computes all rows during the cut.
# Cause: ChunkRouter::StartRead (src/store/server/chunk_router.cc) charged a chunk to one waiter's ReadBudget, and Finish sent
# it to all waiters. Its copies in the queue to the cut-off site kept the reservations of the third site's budget.
# CONTROL=1 has fields of 512 KiB, so that all of the cut-off site's requests fit into its own budget.
source "$(dirname "$0")/../../lib/single_host.sh"

row_count=20
if is_control; then field_size=524288; else field_size=2097152; fi
write_table $row_count
cat > study.toml <<STUDY
table = "table.csv"
[[stage]]
name = "spinup"
command = ["sh", "-c", "head -c $field_size /dev/urandom > state", "sh", "{x}"]
output_file = ["state=state,store=site"]
STUDY
write_local_site 2
run_job $hang_timeout --config sites.toml --study study.toml
require_success "the first run"

cat >> study.toml <<'STUDY'
[[stage]]
name = "event"
command = ["cksum", "{spinup.state}"]
STUDY
write_local_site 0 'reissue_timeout = "6s"'
printf '[[site]]\nname = "%s"\nworkers = 10\n' east west >> sites.toml
printf '[[link]]\nsites = ["%s", "%s"]\nemulate = { bandwidth = "%s", delay = "20ms" }\n' \
  home east 2Mbit/s east west 2Mbit/s home west 40Mbit/s >> sites.toml
start_job --config sites.toml --study study.toml --accept-changes
has_saved_rows() { (($(metacomm export out --stage event 2> /dev/null | grep -c ',saved,') >= $1)); }
wait_until $hang_timeout has_saved_rows 1 || report_setup_error "no row of the second stage is saved: $(tail -n 1 stderr)"
metacomm testbed cut out east > /dev/null || report_setup_error "east cannot be cut off"
cut_time=$SECONDS
wait_until $hang_timeout has_saved_rows $row_count && report_pass "all rows are saved $((SECONDS - cut_time)) s after the cut"
saved_count=$(metacomm export out --stage event 2> /dev/null | grep -c ',saved,')
metacomm testbed heal out east > /dev/null
report_failure "$saved_count of $row_count rows are saved after $hang_timeout s of the cut"
