/* Usage: checkpoint_probe FAULT. The one unit counts steps while the file `hold` exists, and saves each
   count. Its result is the count that it has loaded. Each attempt appends that to `trace`. After a load, the
   FAULT `error` returns an error, and `crash` aborts. */
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int ComputeResult(uint64_t unit_id, const void* input, void* result, void* context) {
  const char* fault = context;
  float wrong_type = 0;
  long step = -1;
  const int status = mc_load_checkpoint(&step, MPI_LONG);
  if (status != MC_SUCCESS && (status != MC_ERR_NOT_FOUND || step != -1)) return 1;
  if (mc_load_checkpoint(&wrong_type, MPI_FLOAT) == MC_SUCCESS) return 1;
  FILE* trace = fopen("trace", "a");
  fprintf(trace, "%ld\n", step);
  fclose(trace);
  if (status == MC_SUCCESS && strcmp(fault, "error") == 0) return 1;
  if (status == MC_SUCCESS && strcmp(fault, "crash") == 0) abort();
  *(long*)result = step;
  while (access("hold", F_OK) == 0) {
    usleep(10000);
    ++step;
    if (mc_save_checkpoint(&step, MPI_LONG) != MC_SUCCESS) return 1;
  }
  return 0;
}

int main(int argument_count, char** arguments) {
  const mc_ensemble ensemble = {.unit_count = 1,
                                .result_type = MPI_LONG,
                                .compute_result = ComputeResult,
                                .context = arguments[argument_count - 1]};
  return mc_run_ensemble(&ensemble);
}
