#!/bin/bash
# Each of 100 members tests for 1,000 optional files of its own, none of which exists.
# Expected: the output directory has less than 2 MB.
# CONTROL=1 tests the same 1,000 paths in each member.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir overrides
cat > model.sh <<SCRIPT
for day in \$(seq 1000); do [ ! -e $PWD/overrides/member_$(is_control || echo "\$1")_day_\$day.txt ] || exit 1; done
SCRIPT
write_table 100
write_local_site 2
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh '{x}'
require_success "the run"
# file-writers is a preallocated table of a fixed size.
[ -z "$(find out -name file-writers -size +2100k)" ] || report_failure "file-writers exceeds its 2 MiB"
size_kb=$(du -sk --exclude=file-writers out | cut -f 1)
((size_kb < 2000)) && report_pass "the output directory has $size_kb kB"
report_failure "the output directory of 100 empty results has $size_kb kB"
