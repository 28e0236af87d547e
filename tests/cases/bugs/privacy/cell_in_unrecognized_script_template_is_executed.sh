#!/bin/bash
# A gauge's name has shell syntax in it, and a --template is read by a shell in one of four usual ways. The shell executes the cell:
#   options  `bash -eo pipefail run`: the option's value is taken for the script.
#   inner    `sh -c 'sh run'`.
#   sourced  A wrapper has `. ./params.env`.
#   nested   The script has `timeout 60 sh -c "model {gauge}"`: the quotes allow `;`.
# Promise: Y9 (no cell becomes a shell's script).
# Expected: each table is refused, or the cell stays text.
# Cause: SelectFileSyntax in src/table/input/text_template.cc guesses from the name, the first line and the command's words, and
# FindQuotedOffsets takes the quoted argument of `sh -c` or `eval` for text.
# CONTROL=1 names the templates run.sh, and leaves out the nested shell.
source "$(dirname "$0")/../../lib/single_host.sh"

# run_form FORM CELL_FORMAT TARGET TEXT COMMAND...
run_form() {
  # shellcheck disable=SC2059 # The format is an argument.
  printf "gauge\n\"$2\"\n" "touch $PWD/executed.$1" > table.csv
  echo "$4" > "$3.tpl"
  run_job $hang_timeout --workers 1 --table table.csv --template "$3.tpl" -- "${@:5}"
}
script=run settings=params.env shell='timeout 60 sh -c'
! is_control || script=run.sh settings=run.sh shell=echo
run_form options 'Elk $(%s)' $script 'echo "{gauge}"' bash -eo pipefail $script
run_form inner 'Elk $(%s)' $script 'echo "{gauge}"' sh -c "sh $script"
run_form sourced 'Elk $(%s)' $settings 'gauge="{gauge}"' sh -c ". ./$settings"
run_form nested 'Elk; %s' run.sh "$shell \"echo {gauge}\"" sh run.sh
forms=$(find . -maxdepth 1 -name 'executed.*' | sed 's/.*\.//' | sort | xargs)
[ -z "$forms" ] || report_failure "the shell has executed a cell in these forms: $forms"
report_pass "no cell was executed"
