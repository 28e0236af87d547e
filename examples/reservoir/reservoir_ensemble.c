/* reservoir_mpi.c, ported to the ensemble API. */
#include <metacomm.h>

#include "reservoir.h"

static int make_input(uint64_t unit_id, void* recession_rate, void* context) {
  (void)context;
  *(double*)recession_rate = get_recession_rate((long)unit_id);
  return 0;
}

static int compute_result(uint64_t unit_id, const void* recession_rate, void* result, void* context) {
  (void)unit_id, (void)context;
  route_storm(*(const double*)recession_rate, result);
  return 0;
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* highest) {
  if (status == MC_SUCCESS) record_peak(highest, (long)unit_id, ((const hydrograph*)result)->peak);
  return 0;
}

int main(void) {
  const mc_field fields[] = {
      {"peak", offsetof(hydrograph, peak), MPI_DOUBLE, 1},
      {"outflow", offsetof(hydrograph, outflow), MPI_DOUBLE, kHourCount},
  };
  highest_peak highest = {0, 0};
  mc_ensemble ensemble = {
      .unit_count = kMemberCount,
      .input_type = MPI_DOUBLE,
      .make_input = make_input,
      .compute_result = compute_result,
      .handle_result = handle_result,
      .context = &highest,
  };
  int status = mc_create_record_type(sizeof(hydrograph), fields, 2, &ensemble.result_type);
  if (status == MC_SUCCESS) status = mc_run_ensemble(&ensemble);
  if (status == MC_SUCCESS) {
    print_peak(&highest);
  } else {
    fprintf(stderr, "%s\n", mc_get_last_error());
  }
  return status;
}
