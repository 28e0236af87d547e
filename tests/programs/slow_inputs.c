/* Usage: slow_inputs UNIT_COUNT. A result equals its input, which is the unit id. make_input takes
 * INPUT_MILLISECONDS for the units below SLOW_UNIT_COUNT, and adds 1000000 from the unit CHANGED_UNIT on.
 * FAILING_UNIT fails. After SIGURG, every input is changed, and made at once. */
#include <metacomm.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t has_signal;

static void handle_signal(int number) { has_signal = number; }

static uint64_t read_variable(const char* name, uint64_t default_value) {
  const char* value = getenv(name);
  return value != NULL ? strtoull(value, NULL, 10) : default_value;
}

static int make_input(uint64_t unit_id, void* input, void* context) {
  (void)context;
  if (has_signal) return *(long*)input = -1, 0;
  if (unit_id < read_variable("SLOW_UNIT_COUNT", 0)) usleep(read_variable("INPUT_MILLISECONDS", 0) * 1000);
  *(long*)input = (long)unit_id + (unit_id >= read_variable("CHANGED_UNIT", UINT64_MAX) ? 1000000 : 0);
  return 0;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  (void)context;
  if (unit_id == read_variable("FAILING_UNIT", UINT64_MAX))
    return write(STDOUT_FILENO, "failed attempt\n", 15) != 0;
  *(long*)result = *(const long*)input;
  return *(long*)result == 1001500 && write(STDOUT_FILENO, "changed input\n", 14) != 14;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  signal(SIGURG, handle_signal);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = strtoull(arguments[1], NULL, 10),
                                        .input_type = MPI_LONG,
                                        .result_type = MPI_LONG,
                                        .make_input = make_input,
                                        .compute_result = compute_result});
}
