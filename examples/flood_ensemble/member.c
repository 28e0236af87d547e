#include "member.h"

#include <string.h>

#include "portable_math.h"

static const double kBasinArea = 1500;   /* km2 */
static const float kFloodedDepth = 0.1f; /* m */

int initialize_basin(uint64_t seed, const char* forcing_path, double rainfall_sigma, int day_count,
                     int row_count, basin_model* basin) {
  basin->seed = draw_bits(&seed);
  basin->rainfall_sigma = rainfall_sigma;
  generate_terrain(draw_bits(&seed), row_count, &basin->terrain);
  if (forcing_path != NULL) return read_weather(forcing_path, day_count, &basin->weather);
  generate_weather(draw_bits(&seed), &basin->weather);
  return 0;
}

void sample_member(const basin_model* basin, uint64_t member_id, member_input* input) {
  uint64_t state = basin->seed + member_id;
  input->member_id = (long)member_id;
  input->runoff.soil_capacity = draw_uniform(&state, 100, 1200);
  input->runoff.exchange_rate = draw_uniform(&state, -5, 3);
  input->runoff.routing_capacity = draw_uniform(&state, 20, 300);
  input->runoff.time_base = draw_uniform(&state, 1.1, 2.9);
  input->friction.channel = draw_uniform(&state, 22, 45);
  input->friction.floodplain = draw_uniform(&state, 8, 22);
}

int simulate_discharge(const basin_model* basin, const member_input* input, int day_count,
                       double* discharges) {
  simulate_runoff(&basin->weather, &input->runoff, basin->rainfall_sigma,
                  ~basin->seed + (uint64_t)input->member_id, day_count, discharges);
  int peak_day = 0;
  for (int day = 0; day < day_count; ++day) {
    discharges[day] *= kBasinArea / 86.4;
    if (discharges[day] > discharges[peak_day]) peak_day = day;
  }
  return peak_day;
}

void simulate_member(const basin_model* basin, const member_input* input, member_result* result) {
  double discharges[MEMBER_DAY_COUNT];
  const int peak_day = simulate_discharge(basin, input, MEMBER_DAY_COUNT, discharges);
  result->member_id = input->member_id;
  result->peak_day = (short)peak_day;
  result->peak_discharge = discharges[peak_day];

  /* Long double arithmetic rounds differently on each architecture, so the sum is in fixed point. */
  int64_t scaled_volume = 0;
  for (int day = 0; day < MEMBER_DAY_COUNT; ++day) {
    result->hydrograph[day] = (float)discharges[day];
    scaled_volume += (int64_t)(discharges[day] * 86400 * 0x1p22);
  }
  const double high_part = (double)(scaled_volume >> 22),
               low_part = (double)(scaled_volume & 0x3fffff) * 0x1p-22;
  result->total_volume = (long double)high_part + low_part;

  simulate_inundation(&basin->terrain, &input->friction, result->peak_discharge, result->maximum_depth);
  result->flooded_cell_count = 0;
  for (int cell = 0; cell < MEMBER_ROW_COUNT * COLUMN_COUNT; ++cell) {
    result->flooded_cell_count +=
        result->maximum_depth[cell] > kFloodedDepth && basin->terrain.channel_fraction[cell] < 0.1f;
  }
  result->is_floodplain_wet = result->flooded_cell_count > 0;
}

const char* find_differing_field(const member_result* first, const member_result* second) {
#define COMPARE_BYTES(field) \
  if (memcmp(&first->field, &second->field, sizeof first->field) != 0) return #field
  COMPARE_BYTES(is_floodplain_wet);
  COMPARE_BYTES(member_id);
  COMPARE_BYTES(peak_day);
  COMPARE_BYTES(flooded_cell_count);
  COMPARE_BYTES(peak_discharge);
  COMPARE_BYTES(hydrograph);
  COMPARE_BYTES(maximum_depth);
#undef COMPARE_BYTES
  /* A long double may contain padding bytes. */
  return first->total_volume != second->total_volume ? "total_volume" : NULL;
}
