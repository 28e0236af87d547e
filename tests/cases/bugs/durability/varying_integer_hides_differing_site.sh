#!/bin/bash
# A member saves a deterministic count of flooded cells, and a random attempt_id. A variable doubles the count at site away.
# Expected: status 2, as when the count is the only column.
# CONTROL=1 saves a constant attempt_id.
source "$(dirname "$0")/../../serial_common.sh"

write_ssh_site 'command_prefix = ["env", "RAIN_SCALE=2"]'
cat > model.sh <<SH
sleep 0.1
echo \$((100 * \$1 * \${RAIN_SCALE:-1})) > cells.txt
$([ -n "${CONTROL:-}" ] && echo "echo 7" || echo "od -An -N2 -tu2 /dev/urandom") > attempt.txt
SH
write_table 60
run_job 60 --config sites.toml --table table.csv --output-column flooded_cells=cells.txt --output-column attempt_id=attempt.txt \
  --discard-stdout -- sh model.sh '{x}'
# shellcheck disable=SC2016 # An awk condition.
report_job_outcome '$4 == 100 * $3' "have twice the flooded cells; $(grep -o -m 1 'changes [^.]*' stderr)"
