#!/bin/bash
# Promise: docs/internals/tables.md, a file that is evidently text is read as raw numbers only with format=raw.
# Expected: a text file that is declared with --output-array and type=float fails its member, or gives its numbers.
# CONTROL=1 has ASCII files with a final line end.
source "$(dirname "$0")/../../lib/formats.sh"

printf "10.25 11.75 12.50 13.25 14.0$(select_variant '' '000\n')" > series.txt
run_array_member series.txt ,type=float
check_outcome "no final line end" v "10.25 11.75 12.5 13.25 14" 'text'

printf "# Q in m$(select_variant '\302\263' '^3')/s\n10.25\n11.75000\n" > header.txt
run_array_member header.txt ,type=float
check_outcome "a UTF-8 header" v "10.25 11.75" 'text'
report_findings
