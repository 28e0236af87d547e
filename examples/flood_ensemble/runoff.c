#include "runoff.h"

#include <errno.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "portable_math.h"

enum { ORDINATE_COUNT = 8, MAXIMUM_LINE_SIZE = 4096 };

void generate_weather(uint64_t seed, weather_series* weather) {
  int is_wet = 0;
  for (int day = 0; day < WARM_UP_DAY_COUNT + MAXIMUM_DAY_COUNT; ++day) {
    const double season = compute_sin((day - 100) * (6.283185307179586 / 365.25));
    is_wet = draw_uniform(&seed, 0, 1) < (is_wet ? 0.55 : 0.22 + 0.05 * season);
    weather->precipitation[day] = is_wet ? (14 + 4 * season) * draw_lognormal(&seed, 1.1) : 0;
    weather->evaporation[day] = 3.3 + 2.4 * season;
  }
}

/* Returns the start of a comma-separated column, or NULL. */
static const char* find_column(const char* line, int column_index) {
  for (; line != NULL && column_index > 0; --column_index) {
    line = strchr(line, ',');
    if (line != NULL) ++line;
  }
  return line;
}

static int find_column_index(const char* header, const char* name) {
  const char* column;
  for (int index = 0; (column = find_column(header, index)) != NULL; ++index) {
    if (strcspn(column, ",\r\n") == strlen(name) && strncmp(column, name, strlen(name)) == 0) return index;
  }
  return -1;
}

static int parse_depth(const char* line, int column_index, double* depth) {
  const char* column = find_column(line, column_index);
  char* end = NULL;
  if (column != NULL) *depth = strtod(column, &end);
  return end != column && strchr(",\r\n", *end) != NULL && *depth >= 0 && *depth <= 2000;
}

static int parse_weather(FILE* file, const char* path, int row_count, weather_series* weather) {
  char line[MAXIMUM_LINE_SIZE];
  const char* header = fgets(line, sizeof line, file);
  if (header != NULL && strncmp(header, "\xef\xbb\xbf", 3) == 0) header += 3;
  const int precipitation_index = find_column_index(header, "precip_mm");
  const int evaporation_index = find_column_index(header, "pet_mm");
  if (precipitation_index < 0 || evaporation_index < 0) {
    fprintf(stderr, "%s:1: expected a header with the columns precip_mm and pet_mm\n", path);
    return -1;
  }
  for (int row = 0; row < row_count; ++row) {
    if (fgets(line, sizeof line, file) == NULL) {
      fprintf(stderr, "%s: expected at least %d rows, found %d\n", path, row_count, row);
      return -1;
    }
    if (!parse_depth(line, precipitation_index, &weather->precipitation[row]) ||
        !parse_depth(line, evaporation_index, &weather->evaporation[row])) {
      fprintf(stderr, "%s:%d: precip_mm and pet_mm must be numbers from 0 to 2000\n", path, row + 2);
      return -1;
    }
  }
  return 0;
}

int read_weather(const char* path, int day_count, weather_series* weather) {
  FILE* file = fopen(path, "r");
  if (file == NULL) {
    fprintf(stderr, "cannot open %s: %s\n", path, strerror(errno));
    return -1;
  }
  const int status = parse_weather(file, path, WARM_UP_DAY_COUNT + day_count, weather);
  fclose(file);
  return status;
}

/* The cumulative unit hydrograph at `time`, in units of the time base. */
static double compute_s_curve(double time) {
  return time <= 0 ? 0 : time >= 1 ? 1 : time * time * sqrt(time);
}

static double compute_symmetric_s_curve(double time) {
  return time <= 1 ? compute_s_curve(time) / 2 : 1 - compute_s_curve(2 - time) / 2;
}

static double compute_outflow(double storage, double fill_ratio) {
  const double square = fill_ratio * fill_ratio;
  return storage * (1 - 1 / sqrt(sqrt(1 + square * square)));
}

static double compute_tanh(double x) {
  const double square = x * x;
  /* The Pade approximant is accurate to 1e-10 below 0.5, which covers almost every day. */
  if (x < 0.5) return x * (945 + square * (105 + square)) / (945 + square * (420 + 15 * square));
  return 1 - 2 / (compute_exp(2 * (x < 20 ? x : 20)) + 1);
}

void simulate_runoff(const weather_series* weather, const runoff_parameters* parameters,
                     double rainfall_sigma, uint64_t seed, int day_count, double* flows) {
  const double soil_capacity = parameters->soil_capacity, routing_capacity = parameters->routing_capacity;
  double routed_weights[ORDINATE_COUNT], direct_weights[ORDINATE_COUNT];
  for (int lag = 0; lag < ORDINATE_COUNT; ++lag) {
    const double start = lag / parameters->time_base, end = (lag + 1) / parameters->time_base;
    routed_weights[lag] = 0.9 * (compute_s_curve(end) - compute_s_curve(start));
    direct_weights[lag] = 0.1 * (compute_symmetric_s_curve(end) - compute_symmetric_s_curve(start));
  }
  double routed_queue[ORDINATE_COUNT + 1] = {0}, direct_queue[ORDINATE_COUNT + 1] = {0};
  double soil_storage = 0.3 * soil_capacity, routing_storage = 0.5 * routing_capacity;

  for (int day = 0; day < WARM_UP_DAY_COUNT + day_count; ++day) {
    double precipitation = weather->precipitation[day];
    if (rainfall_sigma > 0 && precipitation > 0) precipitation *= draw_lognormal(&seed, rainfall_sigma);
    const double net_rainfall = precipitation - weather->evaporation[day];
    const double soil_fill = soil_storage / soil_capacity;
    const double intensity = compute_tanh(fabs(net_rainfall) / soil_capacity);
    double runoff = 0;
    if (net_rainfall > 0) {
      const double infiltration =
          soil_capacity * (1 - soil_fill * soil_fill) * intensity / (1 + soil_fill * intensity);
      soil_storage += infiltration;
      runoff = net_rainfall - infiltration;
    } else {
      soil_storage -= soil_storage * (2 - soil_fill) * intensity / (1 + (1 - soil_fill) * intensity);
    }
    const double percolation = compute_outflow(soil_storage, 4 * soil_storage / (9 * soil_capacity));
    soil_storage -= percolation;
    runoff += percolation;

    for (int lag = 0; lag < ORDINATE_COUNT; ++lag) {
      routed_queue[lag] = routed_queue[lag + 1] + runoff * routed_weights[lag];
      direct_queue[lag] = direct_queue[lag + 1] + runoff * direct_weights[lag];
    }
    const double routing_fill = routing_storage / routing_capacity;
    const double exchange =
        parameters->exchange_rate * routing_fill * routing_fill * routing_fill * sqrt(routing_fill);
    routing_storage += routed_queue[0] + exchange;
    if (routing_storage < 0) routing_storage = 0;
    const double routed_flow = compute_outflow(routing_storage, routing_storage / routing_capacity);
    routing_storage -= routed_flow;
    const double direct_flow = direct_queue[0] + exchange;
    if (day >= WARM_UP_DAY_COUNT)
      flows[day - WARM_UP_DAY_COUNT] = routed_flow + (direct_flow > 0 ? direct_flow : 0);
  }
}
