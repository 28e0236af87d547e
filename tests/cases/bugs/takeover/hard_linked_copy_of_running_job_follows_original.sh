#!/bin/bash
# The user copies a running job's output directory with `cp -al`, and then discards a result of the original with
# `metacomm retry`. The master still has the linked files open.
# Expected: ./backup keeps that result.
# CONTROL=1 copies with `cp -a`.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 2 > table.csv
metacomm run --quiet --output out --workers 1 --table table.csv -- sh -c 'test {x} = 1 || sleep 1000; printf {x}' 2> run.log &
wait_for_saved_count out 1
metacomm pause out > /dev/null || report_setup_error "pause failed"
# A temporary file may vanish during the copy.
if [ -n "${CONTROL:-}" ]; then cp -a out backup; else cp -al out backup; fi 2> /dev/null
count_backup_results() { metacomm export backup 2> /dev/null | grep -c ,saved,; }
(($(count_backup_results) == 1)) || report_setup_error "./backup has no result"
metacomm retry out --units 0 > /dev/null || report_setup_error "retry failed"
wait_until $hang_timeout has_status out "status['saved_count'] == 0" || report_setup_error "the result was not discarded"
(($(count_backup_results) == 1)) && report_pass "./backup has kept its result"
report_failure "./backup has lost its result"
