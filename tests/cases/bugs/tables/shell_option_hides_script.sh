#!/bin/bash
# Promise: inside `sh -c`, cells with shell metacharacters are not allowed.
# Expected: the table is refused, or the cell stays text, also if bash has an option with a value before -c.
# CONTROL=1 uses the option --norc, which has no value.
source "$(dirname "$0")/../../lib/formats.sh"

touch settings.sh
printf 'name\na;touch %s/marker\n' "$PWD" > table.csv
for option in --rcfile --init-file; do
  rm -f marker
  run_table --workers 1 -- bash $(select_variant "$option $PWD/settings.sh" --norc) -c 'echo {name}'
  [ ! -e marker ] || add_finding "with $option, the cell ran as a command, and the exit status is $exit_status"
done
report_findings
