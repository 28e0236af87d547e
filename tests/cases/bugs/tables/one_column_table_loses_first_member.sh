#!/bin/bash
# Promise: each row is one unit, numbered from 0; I3, an ambiguous table is refused.
# Expected: a table with the header "storm" and three labels that contain a space has three members, or is refused.
# CONTROL=1 has labels without spaces.
source "$(dirname "$0")/../../lib/formats.sh"

separator=$(select_variant ' ' _)
printf "storm\nMay${separator}2015\nOctober${separator}1986\nApril${separator}2019\n" > table.csv
run_table --workers 1 -- echo {unit_id}
check_outcome "labels" stdout "0|1|2" 'ambiguous|header|delimiter'

printf "start\n2015-05-01${separator}06:00\n1986-10-02${separator}12:00\n2019-04-03${separator}00:00\n" > table.csv
run_table --workers 1 -- echo {unit_id}
check_outcome "dates with times" stdout "0|1|2" 'ambiguous|header|delimiter'

printf "storm\nMay\nJune\nJuly${separator}late\nAugust${separator}early\n" > table.csv
run_table --workers 1 -- echo {unit_id}
check_outcome "two labels with a space" stdout "0|1|2|3" 'ambiguous|header|delimiter'
report_findings
