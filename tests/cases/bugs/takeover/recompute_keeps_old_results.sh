#!/bin/bash
# A finished table run has its workers at a site with its own `program`. The user corrects that program, and repeats the
# command with --recompute.
# Expected: the results are those of the corrected program, or the command is refused.
# CONTROL=1 corrects the master's copy of the program too.
source "$(dirname "$0")/../../lib/common.sh"

write_model() { printf '#!/bin/sh\nprintf %%s $(($1 * %d))\n' "$2" > "$1" && chmod +x "$1"; }
write_model model 1
write_model campus_model 1
printf '%s\n' x 1 2 3 4 5 6 > table.csv
cat > sites.toml <<CONFIG
[[site]]
name = "office"
workers = 0
[[site]]
name = "campus"
workers = 2
program = ["./campus_model"]
CONFIG
resume_job $hang_timeout --config sites.toml --table table.csv -- ./model '{x}'
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"

write_model campus_model 2
[ -z "${CONTROL:-}" ] || write_model model 2
resume_job $hang_timeout --config sites.toml --table table.csv --recompute -- ./model '{x}'
old_count=$(count_saved_rows out '$4 != 2 * $3')
summary="--recompute has exit status $exit_status, and $old_count of 6 results are those of the old program"
((exit_status == 0 && old_count > 0)) && report_failure "$summary"
report_pass "$summary"
