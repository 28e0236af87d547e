#!/bin/bash
# Two sites run the rows of a study one after the other, and the second has a variable that changes stage b. The temporary
# input of that stage is too large to keep for the check.
# Expected: one value in all rows, or a refusal.
# CONTROL=1 keeps that input at the master.
source "$(dirname "$0")/../../lib/serial.sh"

store=temporary
[ "${CONTROL:-0}" != 1 ] || store=master
cat > study.toml <<STUDY
table = "table.csv"
[[stage]]
name = "a"
command = ["sh", "-c", "echo {x}; head -c 100000 /dev/zero > data"]
output_file = ["data=data,store=$store"]
[[stage]]
name = "b"
command = ["sh", "-c", "test -s \$1; env | grep -c ^RAIN_ || true", "sh", "{a.data}"]
output_column = ["y=-,shape=scalar"]
STUDY
# write_sites HOME_WORKER_COUNT AWAY_WORKER_COUNT
write_sites() {
  cat > sites.toml <<SITES
[[site]]
name = "home"
workers = $1
store_size = "2MB"
[[site]]
name = "away"
workers = $2
store_size = "2MB"
command_prefix = ["env", "RAIN_FACTOR=2"]
SITES
}
write_table 2
write_sites 1 0
run_job "$hang_timeout" --config sites.toml --study study.toml
require_success "the first run"
write_table 4
write_sites 0 1
resume_job "$hang_timeout" --config sites.toml --study study.toml --append
((exit_status == 2)) && grep -q 'of stage b' stderr && report_pass "refused: $(tail -n 1 stderr)"
require_success "the second run"
report_failure "the rows of both sites are saved: $(metacomm export out --stage b | tr '\n' ' ')"
