/* Usage: scaled_additions UNIT_COUNT. The first outcome adds all other units. A result equals its input,
 * which is the unit id, plus 1000000 for the unit that the variable CHANGED_UNIT names. */
#include <metacomm.h>
#include <stdlib.h>

static uint64_t added_count;

static int is_named(const char* variable, uint64_t unit_id) {
  const char* value = getenv(variable);
  return value != NULL && strtoull(value, NULL, 10) == unit_id;
}

static int make_shared_input(void* input, void* context) {
  (void)context;
  *(long*)input = 7;
  return 0;
}

static int make_input(uint64_t unit_id, void* input, void* context) {
  (void)context;
  *(long*)input = (long)unit_id + (is_named("CHANGED_UNIT", unit_id) ? 1000000 : 0);
  return 0;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)unit_id, (void)context;
  *(long*)result = *(const long*)input;
  return 0;
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  (void)status, (void)result, (void)context;
  return unit_id == 0 ? mc_add_units(added_count) : 0;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  added_count = strtoull(arguments[1], NULL, 10) - 1;
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 1,
                                        .input_type = MPI_LONG,
                                        .result_type = MPI_LONG,
                                        .shared_input_type = MPI_LONG,
                                        .make_shared_input = make_shared_input,
                                        .make_input = make_input,
                                        .compute_result = compute_result,
                                        .handle_result = handle_result});
}
