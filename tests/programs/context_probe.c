// Usage: context_probe HOLD_PATH [MARKER_PATH]
// Unit i returns (i + 0.5) * $SCALE. Without that variable, units from 10 on wait while HOLD_PATH exists.
// With MARKER_PATH, the first attempt of unit 3 changes the process's state and fails.
#include <fcntl.h>
#include <metacomm.h>
#include <stdlib.h>
#include <unistd.h>

static double scale = 1;

static int make_input(uint64_t unit_id, void* input, void* context) {
  *(double*)input = (double)unit_id + 0.5;
  return 0;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  char** arguments = context;
  if (unit_id == 3 && arguments[2] != NULL && open(arguments[2], O_CREAT | O_EXCL, 0600) >= 0) {
    scale = 100;
    return 1;
  }
  while (unit_id >= 10 && getenv("SCALE") == NULL && access(arguments[1], F_OK) == 0) usleep(10000);
  *(double*)result = scale * *(const double*)input;
  return 0;
}

int main(int argc, char** argv) {
  if (getenv("SCALE") != NULL) scale = strtod(getenv("SCALE"), NULL);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 21,
                                        .input_type = MPI_DOUBLE,
                                        .result_type = MPI_DOUBLE,
                                        .make_input = make_input,
                                        .compute_result = compute_result,
                                        .context = argv});
}
