#include "inundation.h"

#include <math.h>
#include <string.h>

#include "portable_math.h"

enum { MAXIMUM_CELL_COUNT = MAXIMUM_ROW_COUNT * COLUMN_COUNT, STEP_COUNT = 96, BISECTION_COUNT = 14 };

static const float kCellSize = 50;     /* m */
static const float kTimeStep = 3;      /* s; stable up to a depth of about 14 m */
static const float kGravity = 9.81f;   /* m/s2 */
static const float kSlope = 0.001f;    /* of the valley */
static const float kDryDepth = 0.001f; /* m; shallower water does not flow */

static float select_maximum(float first, float second) { return first > second ? first : second; }
static float select_minimum(float first, float second) { return first < second ? first : second; }

void generate_terrain(uint64_t seed, int row_count, terrain_grid* terrain) {
  terrain->row_count = row_count;
  for (int row = 0; row < row_count; ++row) {
    const double channel_offset = 7 * compute_sin(row / 9.0);
    for (int column = 0; column < COLUMN_COUNT; ++column) {
      const double offset = column - (COLUMN_COUNT - 1) / 2.0;
      const double distance = fabs(offset - channel_offset);
      const double channel_fraction = distance < 6 ? compute_exp(-distance * distance / 2) : 0;
      const double valley = 8 - (double)kSlope * kCellSize * row + 0.009 * offset * offset + 0.05 * distance;
      const double relief =
          0.3 * compute_sin(row / 3.1) * compute_sin(column / 2.3) + draw_uniform(&seed, -0.15, 0.15);
      terrain->elevation[row * COLUMN_COUNT + column] = (float)(valley + relief - 2 * channel_fraction);
      terrain->channel_fraction[row * COLUMN_COUNT + column] = (float)channel_fraction;
    }
  }
}

/* Fills one cross-section to the level at which uniform flow carries `discharge`. Fluxes are in m2/s. */
static void fill_cross_section(const float* elevation, const float* chezy, float discharge, float* depth,
                               float* flux) {
  float low = elevation[0];
  for (int column = 1; column < COLUMN_COUNT; ++column) low = select_minimum(low, elevation[column]);
  float high = low + 12;
  for (int iteration = 0; iteration < BISECTION_COUNT; ++iteration) {
    const float level = (low + high) / 2;
    float total_flux = 0;
    for (int column = 0; column < COLUMN_COUNT; ++column) {
      depth[column] = select_maximum(level - elevation[column], 0);
      flux[column] = chezy[column] * depth[column] * sqrtf(depth[column] * kSlope);
      total_flux += flux[column];
    }
    if (total_flux * kCellSize < discharge) {
      low = level;
    } else {
      high = level;
    }
  }
}

/* Advances flux[cell], the flux into each cell from the one `stride` before it. */
static void update_fluxes(const float* restrict elevation, const float* restrict depth,
                          const float* restrict drag, int cell_count, int stride, float* restrict flux) {
  for (int cell = stride; cell < cell_count; ++cell) {
    const float upstream_level = elevation[cell - stride] + depth[cell - stride];
    const float level = elevation[cell] + depth[cell];
    const float face_depth =
        select_maximum(upstream_level, level) - select_maximum(elevation[cell - stride], elevation[cell]);
    const float flow_depth = select_maximum(face_depth, kDryDepth);
    const float square = flow_depth * flow_depth;
    const float accelerated =
        flux[cell] - kGravity * kTimeStep / kCellSize * flow_depth * (level - upstream_level);
    float next = accelerated * square / (square + drag[cell] * fabsf(flux[cell]));
    /* A face drains at most a quarter of a cell in one step, so depths stay non-negative. */
    next = select_maximum(next, -depth[cell] * (kCellSize / (4 * kTimeStep)));
    next = select_minimum(next, depth[cell - stride] * (kCellSize / (4 * kTimeStep)));
    flux[cell] = face_depth > kDryDepth ? next : 0;
  }
}

void simulate_inundation(const terrain_grid* terrain, const friction_parameters* friction, double discharge,
                         float* maximum_depths) {
  const int cell_count = terrain->row_count * COLUMN_COUNT;
  float chezy[MAXIMUM_CELL_COUNT], drag[MAXIMUM_CELL_COUNT], depth[MAXIMUM_CELL_COUNT];
  float lateral_flux[MAXIMUM_CELL_COUNT + 1] = {0}, downstream_flux[MAXIMUM_CELL_COUNT + COLUMN_COUNT];
  for (int cell = 0; cell < cell_count; ++cell) {
    chezy[cell] = (float)(friction->floodplain +
                          (friction->channel - friction->floodplain) * terrain->channel_fraction[cell]);
    drag[cell] = kGravity * kTimeStep / (chezy[cell] * chezy[cell]);
    maximum_depths[cell] = 0;
  }
  for (int cell = 0; cell < cell_count; cell += COLUMN_COUNT) {
    fill_cross_section(&terrain->elevation[cell], &chezy[cell], (float)discharge, &depth[cell],
                       &downstream_flux[cell]);
  }
  /* The inflow and outflow boundaries keep their uniform flow. */
  memcpy(&downstream_flux[cell_count], &downstream_flux[cell_count - COLUMN_COUNT],
         COLUMN_COUNT * sizeof(float));

  for (int step = 0; step < STEP_COUNT; ++step) {
    update_fluxes(terrain->elevation, depth, drag, cell_count, 1, lateral_flux);
    update_fluxes(terrain->elevation, depth, drag, cell_count, COLUMN_COUNT, downstream_flux);
    for (int cell = 0; cell < cell_count; cell += COLUMN_COUNT) lateral_flux[cell] = 0;
    for (int cell = 0; cell < cell_count; ++cell) {
      const float net_flux = (lateral_flux[cell] - lateral_flux[cell + 1]) +
                             (downstream_flux[cell] - downstream_flux[cell + COLUMN_COUNT]);
      depth[cell] = select_maximum(depth[cell] + kTimeStep / kCellSize * net_flux, 0);
      maximum_depths[cell] = select_maximum(maximum_depths[cell], depth[cell]);
    }
  }
}
