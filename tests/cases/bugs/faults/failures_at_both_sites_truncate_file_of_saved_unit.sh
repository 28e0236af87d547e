#!/bin/bash
# Each member replaces its file in a shared directory. The second site has another variable, so one member is repeated for
# its check. The repetitions of both sites fail after they have opened the file, as in an outage of a licence server.
# Expected: the member runs again, so every saved member has a complete file.
# CONTROL=1 leaves out the failure.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir peaks counts
# The observer ignores paths below /proc.
write_two_site_model 'exec 3> "$2/$1.txt"; echo >> "$3/$1"
case $(wc -l < "$3/$1") in [$4]) exit 1; esac
echo $((10 * $1)) >&3; printf $((10 * $1))'
echo 'command_prefix = ["env", "BASIN=upper"]' >> sites.toml
command=(-- sh model.sh '{x}' "$PWD/peaks" "/proc/$$/cwd/counts" "$(is_control && echo 0 || echo 2-9)")
run_two_site_job "${command[@]}"
empty_count=$(find peaks -empty | wc -l)
# A check succeeds only if the other site computes a member's last run.
is_control || waive_impossible_check --config sites.toml --table table.csv "${command[@]}"
require_success "the run"
((empty_count == 0)) && report_pass "all $(count_saved_rows out) saved members have complete files"
report_failure "exit status 0; $empty_count of $(count_saved_rows out) saved members have an empty file: $(tail -n 1 stderr)"
