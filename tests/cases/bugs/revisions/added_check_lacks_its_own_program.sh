#!/bin/bash
# A finished table run is resumed with `--check './checker -q .'`. The checker is a compiled program of over 64 KiB
# (here a copy of grep), and every saved standard output passes it.
# Expected: status 0, with all results kept.
# CONTROL=1 makes the checker a small script.
source "$(dirname "$0")/../../lib/common.sh"

if [ -n "${CONTROL:-}" ]; then printf '#!/bin/sh\nexec grep "$@"\n' > checker; else cp "$(type -P grep)" checker; fi
chmod +x checker
[ -n "${CONTROL:-}" ] || (($(stat -c %s checker) > 65536)) || report_setup_error "grep has at most 64 KiB"
printf '%s\n' x 1 2 3 > table.csv
arguments=(--workers 2 --table table.csv -- sh -c 'printf %s {x}:$$')
run_job $hang_timeout "${arguments[@]}"
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
metacomm export out 2> /dev/null | grep ,saved, > before.csv

resume_job $hang_timeout --check './checker -q .' "${arguments[@]}"
check_status=$exit_status
((check_status == 0)) || resume_job $hang_timeout --accept-changes --check './checker -q .' "${arguments[@]}"
kept_count=$(metacomm export out 2> /dev/null | grep -cxFf before.csv)
((check_status == 0 && kept_count == 3)) && report_pass "the saved results pass the check"
report_failure "the resume has exit status $check_status; with --accept-changes $exit_status, and $kept_count of 3 results are kept"
