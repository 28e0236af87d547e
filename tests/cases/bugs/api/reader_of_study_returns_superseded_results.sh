#!/bin/bash
# A C program reads a study's directory with mc_open_results and mc_read_field. After the model is corrected and the study
# is repeated with --accept-changes, unit 0 still gives the superseded peak 10 with MC_SUCCESS, where `export --stage`
# gives 100. The unit counts include superseded results, and the ids mix the stages. `export` and metacomm.open refuse a
# study without a stage.
# Breaks V10 and L5 (readers see only current results); in a study, "a unit id is a row of that stage" (docs/studies.md).
# Expected: 100, or an error.
# Cause: mc_results (src/bindings/result_api.cc) reads the log's internal units, and never tests AreStudyAttributes.
# CONTROL=1 runs the same command as a table run, with --recompute.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > reader.c <<'C'
#include <metacomm.h>
#include <stdio.h>

int main(void) {
  mc_results* results;
  double peak;
  if (mc_open_results("out", &results) != MC_SUCCESS || mc_read_field(results, 0, "peak", MPI_DOUBLE, 1, &peak) != MC_SUCCESS)
    return printf("refused: %s\n", mc_get_last_error()) < 0;
  return printf("%g\n", peak) < 0;
}
C
compile_program reader.c reader
write_table 2
# run_model SUFFIX [OPTION] runs members that print their x, followed by SUFFIX.
run_model() {
  printf '%s\n' 'table = "table.csv"' '[[stage]]' 'name = "runoff"' "command = [\"echo\", \"{x}$1\"]" \
    'output_column = ["peak=-,shape=scalar"]' > study.toml
  if is_control; then
    resume_job $hang_timeout --workers 1 ${2:+--recompute} --table table.csv --output-column peak=-,shape=scalar -- echo "{x}$1"
  else
    resume_job $hang_timeout --workers 1 "${@:2}" --study study.toml
  fi
  require_success "the run"
}
run_model 0
run_model 00 --accept-changes
peak=$(./reader) || report_setup_error "the reader has failed"
[[ $peak == 100 || $peak == refused:* ]] || report_failure "mc_read_field gives $peak for unit 0, expected 100"
report_pass "mc_read_field gives $peak"
