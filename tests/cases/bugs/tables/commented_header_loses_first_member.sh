#!/bin/bash
# A table has its header in a comment, as numpy.savetxt writes it. Its first row has only words, and a later row has a
# number. The command uses only {unit_id}.
# Expected: three members, as in 0.3.0, or a refusal.
# CONTROL=1 has a number in the first row too.
source "$(dirname "$0")/../../lib/formats.sh"

printf '# model,horizon\nhbv,%s\nhbv,2050\ngr4j,2080\n' "$(select_variant baseline 2020)" > table.csv
run_table --workers 1 -- echo '{unit_id}'
check_outcome "commented header" stdout "0|1|2" 'header-line'
report_findings
