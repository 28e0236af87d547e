#!/bin/bash
# The user saves a finished run with `cp -al out backup`, as rsnapshot does, and then runs another model in ./out with
# --recompute. The master appends to the log's files, and rewrites log/commit in place, although they have other links.
# Expected: "A copy is a job of its own" (docs/running.md), so ./backup still exports its results.
# CONTROL=1 copies with `cp -a`.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 2 3 > table.csv
run_job $hang_timeout --workers 2 --table table.csv -- printf %s '{x}'
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
if [ -n "${CONTROL:-}" ]; then cp -a out backup; else cp -al out backup; fi
metacomm export backup > before.csv || report_setup_error "the first export failed"

resume_job $hang_timeout --workers 2 --recompute --table table.csv -- printf %s00 '{x}'
metacomm export backup > after.csv 2> export.log
cmp -s before.csv after.csv && report_pass "./backup has kept its results"
report_failure "./backup exports [$(tail -n +2 after.csv | xargs)]: $(head -n 1 export.log)"
