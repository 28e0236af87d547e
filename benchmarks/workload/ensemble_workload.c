/* Runs a workload as a metacomm ensemble, or verifies its output directory. */
#include <metacomm.h>
#include <stdio.h>

#include "execution.h"
#include "member_types.h"
#include "verification.h"
#include "workload.h"

static int make_input(uint64_t unit_id, void* input, void* work) {
  make_unit_input(work, unit_id, input);
  return 0;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* work) {
  execute_unit(work, unit_id, input, result);
  return 0;
}

static int trace_saved_result(uint64_t unit_id, int status, const void* result, void* work) {
  (void)status, (void)result, (void)work;
  trace_event("saved", unit_id);
  return 0;
}

static const char* check_result(uint64_t unit_id, const void* result, void* work) {
  return check_unit_result(work, unit_id, result);
}

static int create_types(const workload* work, mc_ensemble* ensemble) {
  ensemble->input_type = MPI_UINT64_T;
  int status = work->kind <= KIND_NOISY ? MC_SUCCESS : create_input_type(&ensemble->input_type);
  if (status == MC_SUCCESS && work->times.row_count > 0) {
    const mc_field fields[] = {
        {"member", offsetof(timed_input, member), ensemble->input_type, 1},
        {"parameters", offsetof(timed_input, parameters), MPI_DOUBLE, work->times.parameter_count}};
    status = mc_create_record_type(work->input_size, fields, 2, &ensemble->input_type);
  }
  if (status != MC_SUCCESS) return status;
  if (work->kind == KIND_MIXED) return create_result_type(&ensemble->result_type);
  mc_field field = {"values", 0, MPI_FLOAT, work->result_size / sizeof(float)};
  if (work->kind == KIND_RANDOM || work->kind == KIND_HYDROGRAPH64) {
    field.type = work->kind == KIND_RANDOM ? MPI_UINT64_T : MPI_DOUBLE;
    field.count = work->result_size / 8;
  }
  status = mc_create_record_type(work->result_size, &field, 1, &ensemble->result_type);
  if (status != MC_SUCCESS || work->kind != KIND_DEPTH) return status;
  const size_t shape[] = {MAXIMUM_ROW_COUNT, COLUMN_COUNT};
  return mc_set_field_shape(ensemble->result_type, "values", shape, 2);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2 && argument_count != 3) {
    fputs("usage: ensemble_workload SPECIFICATION [DIRECTORY_TO_VERIFY]\n", stderr);
    return 2;
  }
  workload* work = create_workload(arguments[1]);
  mc_ensemble ensemble = {.unit_count = work->unit_count,
                          .make_input = make_input,
                          .compute_result = compute_result,
                          .handle_result = work->traces_saves ? trace_saved_result : NULL,
                          .context = work};
  int status = create_types(work, &ensemble);
  if (status == MC_SUCCESS && argument_count == 3) {
    return verify_results(arguments[2], work->unit_count, ensemble.result_type, work->result_size,
                          check_result, work);
  }
  if (status == MC_SUCCESS) status = mc_run_ensemble(&ensemble);
  if (status != MC_SUCCESS) fprintf(stderr, "ensemble_workload: %s\n", mc_get_last_error());
  return status;
}
