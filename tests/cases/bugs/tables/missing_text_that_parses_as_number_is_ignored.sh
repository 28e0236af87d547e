#!/bin/bash
# A model has a second marker of missing values, so the output declares missing=-999,missing_text=-888:Infinity. Both are
# accepted, and both are ignored: the member saves -888 and inf as values, with status 0.
# Breaks I18 (missing_text words are saved as `missing`).
# Expected: -999 for both, or a refused declaration.
# Cause: TextReading::AppendNumber (src/table/output/text/text_reader.cc) looks at missing_texts only if a cell is no number.
# CONTROL=1 uses the words Ice and Eqp.
source "$(dirname "$0")/../../lib/formats.sh"

first=$(select_variant -888 Ice) second=$(select_variant Infinity Eqp)
run_table --workers 1 --discard-stdout --output-column "v=-,missing=-999,missing_text=$first:$second" -- echo 1.5 "$first" "$second"
((exit_status == 2)) && grep -q missing_text stderr && report_pass "the declaration is refused"
require_success "the run"
values=$(metacomm export out 2> /dev/null | awk -F, 'NR == 2 { print $4 }')
[ "$values" = "1.5 -999 -999" ] || report_failure "the member has saved $values, expected 1.5 -999 -999"
report_pass "both markers are missing values"
