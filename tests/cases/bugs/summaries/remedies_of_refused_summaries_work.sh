#!/bin/bash
# A study is refused for two spellings of a number in its group column, for a quoted condition, and for a skipped row without
# missing_as. Then `summarize` is refused for an integer that no double has, and for a value that overflows its resolution.
# Promise CF3: a printed remedy works.
# Expected: status 0 after each remedy, and the summary's values.
# CONTROL=1 applies the remedies from the start.
source "$(dirname "$0")/../../lib/serial.sh"

# write_study STAGE_KEY CONDITION SUMMARY_KEY
write_study() {
  printf '%s\n' 'table = "table.csv"' '[[stage]]' 'name = "flood"' 'command = ["echo", "{depth}"]' 'where = ["depth>0"]' \
    'output_column = ["level=-,shape=scalar"]' "$1" '[[summary]]' 'name = "hazard"' 'field = "flood.level"' 'maximum_by = "reach"' \
    "where = [\"$2\"]" "$3" > study.toml
}
# require_refusal STATUS PATTERN
require_refusal() {
  [ -n "${CONTROL:-}" ] && return
  resume_job $hang_timeout --workers 1 --study study.toml
  ((exit_status == $1)) && grep -qF -- "$2" stderr || report_failure "expected status $1 and '$2', got $exit_status: $(tail -n 1 stderr)"
}
printf '%s\n' reach,levee,depth 1.1,intact,2 1.10,intact,4 1.2,intact,0 1.2,breach,9 > table.csv
write_study '' 'levee!=breach' ''
require_refusal 2 'text_column = ["reach"]'
write_study 'text_column = ["reach"]' "levee!='breach'" ''
require_refusal 2 'write levee!=breach'
write_study 'text_column = ["reach"]' 'levee!=breach' ''
require_refusal 2 'missing_as=0'
write_study 'text_column = ["reach"]' 'levee!=breach' 'missing_as = 0'
resume_job $hang_timeout --workers 1 --study study.toml --accept-changes
((exit_status == 0)) || report_failure "the study has status $exit_status: $(tail -n 1 stderr)"
ncdump out/summaries/hazard.nc | grep -q 'level_mean = 2 ;' || report_failure "the mean of 2, 4 and 0 is not 2"

printf '%s\n' x 9007199254740993 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column volume=-,shape=1,type=double -- echo {x}
metacomm summarize out --field volume --output volume.nc 2> stderr || report_failure "as double: $(tail -n 1 stderr)"
marker=-1.7976931348623157e+308
run_job $hang_timeout --workers 1 --table table.csv --output-column depth=-,shape=2,store=site,missing=$marker -- echo 1 $marker
metacomm summarize out --field depth --quantiles 50 --resolution 0.01 --output depth.nc 2> stderr ||
  report_failure "with missing=: $(tail -n 1 stderr)"
report_pass "each remedy works"
