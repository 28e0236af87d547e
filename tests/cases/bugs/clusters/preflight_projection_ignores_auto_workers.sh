#!/bin/bash
# One site has workers = "auto" on eight processors. CONTROL=1 sets workers = 8 instead.
# Expected: preflight projects the rate of as many workers as the run has, or no rate at all.
source "$(dirname "$0")/../../lib/common.sh"

processors=$("$python" -c 'import os; print(*sorted(os.sched_getaffinity(0))[:8], sep=",")')
taskset -pc "$processors" $$ > /dev/null || report_setup_error "taskset failed"
(($(nproc) >= 4)) || report_setup_error "the case needs four processors"
workers='"auto"'
[ -z "${CONTROL:-}" ] || workers=$(nproc)
printf '[[site]]\nname = "lab"\nworkers = %s\n' "$workers" > sites.toml
(echo x; seq 160) > table.csv
arguments=(--config sites.toml --table table.csv -- sh -c 'sleep 0.5; printf $METACOMM_RANK')
timeout -k 5 $hang_timeout metacomm preflight "${arguments[@]}" > preflight.log 2>&1 ||
  report_setup_error "preflight failed: $(tail -n 1 preflight.log)"
grep -q 'time: .* units/s' preflight.log || report_pass "preflight projects no rate"
# The projected time is that of 160 units of the reported duration, divided by the number of workers.
worker_count=$("$python" - <<'PYTHON'
import re
report = open("preflight.log").read()
def parse_seconds(pattern):
    text = re.findall(pattern + r": ((?:[\d.]+ (?:ms|s|min|h)\b ?)+)", report)[-1]
    return sum(float(number) * {"ms": 0.001, "s": 1, "min": 60, "h": 3600}[unit] for number, unit in re.findall(r"(\S+) (\w+)", text))
print(round(160 * parse_seconds("(?:one unit|from a sample)") / parse_seconds("time")))
PYTHON
) || report_setup_error "the report has no durations: $(cat preflight.log)"
run_job $hang_timeout "${arguments[@]}"
[ $exit_status = 0 ] || report_setup_error "the run has exit status $exit_status"
rank_count=$(metacomm export out 2> /dev/null | awk -F, '$2 == "saved" { print $4 }' | sort -u | wc -l)
summary="workers = $workers on $(nproc) processors: preflight projects for $worker_count workers, and the run had $rank_count"
((rank_count <= worker_count && worker_count <= $(nproc))) && report_pass "$summary"
report_failure "$summary"
