#!/bin/bash
# The only site with workers has a 32-bit long. The input of unit N has 5000000000 + N in the field `volume` if N is
# even, and in `seed` if N is odd, so every unit is refused. There is no fault.
# Expected: the saved failure of each unit names its own field and value.
# CONTROL=1 makes only unit 7 too large.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdlib.h>
typedef struct { long volume, seed; } Input;
static int refuses_one_unit;
static int make_input(uint64_t unit_id, void* input, void* context) {
  const long value = refuses_one_unit && unit_id != 7 ? 1 : 5000000000 + unit_id;
  *(Input*)input = unit_id % 2 == 0 ? (Input){value, 1} : (Input){1, value};
  return 0;
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) { return 0; }
int main(int argument_count, char** arguments) {
  refuses_one_unit = atoi(arguments[1]);
  const mc_field fields[] = {{"volume", offsetof(Input, volume), MPI_LONG, 1}, {"seed", offsetof(Input, seed), MPI_LONG, 1}};
  mc_ensemble ensemble = {.unit_count = 200, .result_type = MPI_INT, .make_input = make_input, .compute_result = compute_result};
  mc_create_record_type(sizeof(Input), fields, 2, &ensemble.input_type);
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
printf '[[site]]\nname = "lab"\nworkers = 0\n[[site]]\nname = "legacy"\nworkers = 4\nabi = "ppc32"\n' > sites.toml
run_job $hang_timeout --config sites.toml -- ./model "${CONTROL:-0}"
((exit_status == 1)) || report_setup_error "exit status $exit_status"
metacomm export out 2> /dev/null | grep ',failed,' > failures || report_setup_error "no unit has failed"
awk -F, '!index($0, sprintf("field %s: value 5%09d ", $1 % 2 ? "seed" : "volume", $1))' failures > wrong_failures
summary="$(wc -l < wrong_failures) of $(wc -l < failures) failures name another unit's value $(head -1 wrong_failures | cut -c1-100)"
[ -s wrong_failures ] || report_pass "$summary"
report_failure "$summary"
