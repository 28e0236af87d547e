#include "member_types.h"

#include "member.h"

#define FIELD(record, name, type, count) {#name, offsetof(record, name), type, count}
#define CREATE_RECORD_TYPE(record, fields, type) \
  mc_create_record_type(sizeof(record), fields, sizeof(fields) / sizeof(mc_field), type)

int create_input_type(MPI_Datatype* input_type) {
  const mc_field runoff_fields[] = {
      FIELD(runoff_parameters, soil_capacity, MPI_DOUBLE, 1),
      FIELD(runoff_parameters, exchange_rate, MPI_DOUBLE, 1),
      FIELD(runoff_parameters, routing_capacity, MPI_DOUBLE, 1),
      FIELD(runoff_parameters, time_base, MPI_DOUBLE, 1),
  };
  const mc_field friction_fields[] = {
      FIELD(friction_parameters, channel, MPI_DOUBLE, 1),
      FIELD(friction_parameters, floodplain, MPI_DOUBLE, 1),
  };
  MPI_Datatype runoff_type, friction_type;
  int status = CREATE_RECORD_TYPE(runoff_parameters, runoff_fields, &runoff_type);
  if (status == MC_SUCCESS) status = CREATE_RECORD_TYPE(friction_parameters, friction_fields, &friction_type);
  if (status != MC_SUCCESS) return status;
  const mc_field fields[] = {
      FIELD(member_input, member_id, MPI_LONG, 1),
      FIELD(member_input, runoff, runoff_type, 1),
      FIELD(member_input, friction, friction_type, 1),
  };
  return CREATE_RECORD_TYPE(member_input, fields, input_type);
}

int create_result_type(MPI_Datatype* result_type) {
  const mc_field fields[] = {
      FIELD(member_result, is_floodplain_wet, MPI_SIGNED_CHAR, 1),
      FIELD(member_result, member_id, MPI_LONG, 1),
      FIELD(member_result, peak_day, MPI_SHORT, 1),
      FIELD(member_result, total_volume, MPI_LONG_DOUBLE, 1),
      FIELD(member_result, flooded_cell_count, MPI_LONG, 1),
      FIELD(member_result, peak_discharge, MPI_DOUBLE, 1),
      FIELD(member_result, hydrograph, MPI_FLOAT, MEMBER_DAY_COUNT),
      FIELD(member_result, maximum_depth, MPI_FLOAT, MEMBER_ROW_COUNT * COLUMN_COUNT),
  };
  const size_t grid_shape[] = {MEMBER_ROW_COUNT, COLUMN_COUNT};
  const char* const units[][2] = {
      {"total_volume", "m3"}, {"peak_discharge", "m3 s-1"}, {"hydrograph", "m3 s-1"}, {"maximum_depth", "m"}};
  int status = CREATE_RECORD_TYPE(member_result, fields, result_type);
  if (status == MC_SUCCESS) status = mc_set_field_shape(*result_type, "maximum_depth", grid_shape, 2);
  for (size_t index = 0; status == MC_SUCCESS && index < sizeof units / sizeof *units; ++index) {
    status = mc_set_field_units(*result_type, units[index][0], units[index][1]);
  }
  return status;
}
