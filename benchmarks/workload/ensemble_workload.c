/* Runs a workload as a metacomm ensemble, or verifies its output directory. */
#define _GNU_SOURCE
#include <metacomm.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "execution.h"
#include "member_types.h"
#include "portable_math.h"
#include "verification.h"
#include "workload.h"

static atomic_uint pending_stall_seconds;

/* Replaces the C library's for the master's log. */
int fdatasync(int descriptor) { /* NOLINT(readability-inconsistent-declaration-parameter-name) */
  const unsigned seconds = atomic_exchange(&pending_stall_seconds, 0);
  if (seconds > 0) sleep(seconds);
  return (int)syscall(SYS_fdatasync, descriptor);
}

/* With large_size, a result is followed by an mc_array of uint64_t, which only large_unit fills. */
static mc_array* get_extension(const workload* work, const void* result) {
  return (mc_array*)((char*)result + work->result_size);
}

static size_t get_extension_length(const workload* work, uint64_t unit_id) {
  return unit_id == work->large_unit ? work->large_size / sizeof(uint64_t) : 0;
}

static int make_input(uint64_t unit_id, void* input, void* work) {
  make_unit_input(work, unit_id, input);
  return 0;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* work) {
  execute_unit(work, unit_id, input, result);
  const size_t length = get_extension_length(work, unit_id);
  if (length == 0) return 0;
  uint64_t* values = mc_allocate(length * sizeof *values);
  if (values == NULL) return 1;
  for (size_t index = 0; index < length; ++index) values[index] = draw_bits(&unit_id);
  *get_extension(work, result) = (mc_array){values, length};
  return 0;
}

static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  (void)status, (void)result;
  const workload* work = context;
  if (work->traces_saves) trace_event("saved", unit_id);
  if (unit_id == work->stall_unit) pending_stall_seconds = (unsigned)work->stall_seconds;
  return 0;
}

static int plan_next_round(uint64_t unit_count, uint64_t* added_unit_count, void* context) {
  const workload* work = context;
  const uint64_t remaining_count = work->unit_count - unit_count;
  *added_unit_count = remaining_count < work->round_size ? remaining_count : work->round_size;
  return 0;
}

static const char* check_result(uint64_t unit_id, const void* result, void* context) {
  const workload* work = context;
  if (work->large_size > 0) {
    const mc_array* extension = get_extension(work, result);
    if (extension->length != get_extension_length(work, unit_id)) return "extension";
    uint64_t state = unit_id;
    for (size_t index = 0; index < extension->length; ++index) {
      if (((const uint64_t*)extension->data)[index] != draw_bits(&state)) return "extension";
    }
  }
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
  mc_ensemble ensemble = {
      .unit_count = work->round_size > 0 ? work->round_size : work->unit_count,
      .make_input = make_input,
      .compute_result = compute_result,
      .handle_result = work->traces_saves || work->stall_seconds > 0 ? handle_result : NULL,
      .plan_next_round = work->round_size > 0 ? plan_next_round : NULL,
      .context = work};
  int status = create_types(work, &ensemble);
  const size_t record_size = work->result_size + sizeof(mc_array);
  if (status == MC_SUCCESS && work->large_size > 0) {
    const mc_field fields[] = {{"result", 0, ensemble.result_type, 1},
                               {"extension", work->result_size, MPI_UINT64_T, MC_VARIABLE_LENGTH}};
    status = mc_create_record_type(record_size, fields, 2, &ensemble.result_type);
  }
  if (status == MC_SUCCESS && argument_count == 3) {
    return verify_results(arguments[2], work->unit_count, ensemble.result_type, record_size, check_result,
                          work);
  }
  if (status == MC_SUCCESS) status = mc_run_ensemble(&ensemble);
  if (status != MC_SUCCESS) fprintf(stderr, "ensemble_workload: %s\n", mc_get_last_error());
  return status;
}
