/* A flood ensemble: each member runs GR4J with its own parameters, and maps the flood of its peak discharge.
 */
#include <getopt.h>
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>

#include "execution.h"
#include "member.h"
#include "member_types.h"
#include "verification.h"

static const char kUsage[] =
    "usage: metacomm run --output DIR -- flood_ensemble [OPTION]...\n"
    "       flood_ensemble [OPTION]... --verify DIR\n"
    "  --members COUNT       number of members (default 1000)\n"
    "  --seed SEED           seed of the parameters, terrain and weather (default 1)\n"
    "  --forcing FILE        daily CSV with precip_mm and pet_mm (default: stochastic weather)\n"
    "  --rainfall-sigma S    lognormal noise on each member's daily rainfall (default 0)\n"
    "  --unit-seconds MEAN   pad each member to this duration by sleeping (default 0)\n"
    "  --unit-sigma S        make that duration lognormal (default 0)\n"
    "  --trace FILE          append the start and end of each execution to FILE\n"
    "  --verify DIR          compare every field saved in DIR with a local computation\n";

typedef struct {
  basin_model basin;
  double unit_seconds;
  double unit_sigma;
} ensemble_context;

static int make_input(uint64_t unit_id, void* input, void* context) {
  sample_member(&((ensemble_context*)context)->basin, unit_id, input);
  return 0;
}

static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  const ensemble_context* ensemble = context;
  const double start_time = begin_execution(unit_id);
  simulate_member(&ensemble->basin, input, result);
  end_execution(unit_id, start_time,
                draw_unit_seconds(unit_id, ensemble->unit_seconds, ensemble->unit_sigma));
  return 0;
}

static const char* check_result(uint64_t unit_id, const void* saved_result, void* context) {
  member_input input;
  member_result expected;
  make_input(unit_id, &input, context);
  simulate_member(&((ensemble_context*)context)->basin, &input, &expected);
  return find_differing_field(saved_result, &expected);
}

/* Exits with status 2 unless optarg is a number from 0 to `maximum`. */
static double parse_number(const char* option_name, double maximum, int must_be_integer) {
  char* end;
  const double number = strtod(optarg, &end);
  if (end != optarg && *end == '\0' && number >= 0 && number <= maximum &&
      (!must_be_integer || number == (double)(uint64_t)number)) {
    return number;
  }
  fprintf(stderr, "--%s: expected %s from 0 to %.0f, got \"%s\"\n", option_name,
          must_be_integer ? "an integer" : "a number", maximum, optarg);
  exit(2);
}

int main(int argument_count, char** arguments) {
  static const struct option kOptions[] = {{"members", required_argument, NULL, 'm'},
                                           {"seed", required_argument, NULL, 's'},
                                           {"forcing", required_argument, NULL, 'f'},
                                           {"rainfall-sigma", required_argument, NULL, 'r'},
                                           {"unit-seconds", required_argument, NULL, 'u'},
                                           {"unit-sigma", required_argument, NULL, 'g'},
                                           {"trace", required_argument, NULL, 't'},
                                           {"verify", required_argument, NULL, 'v'},
                                           {"help", no_argument, NULL, 'h'},
                                           {0}};
  static ensemble_context context;
  mc_ensemble ensemble = {
      .unit_count = 1000, .make_input = make_input, .compute_result = compute_result, .context = &context};
  uint64_t seed = 1;
  double rainfall_sigma = 0;
  const char *forcing_path = NULL, *verified_directory = NULL;
  for (int code, index = 0; (code = getopt_long(argument_count, arguments, "", kOptions, &index)) != -1;) {
    const char* name = kOptions[index].name;
    if (code == 'm') ensemble.unit_count = (uint64_t)parse_number(name, INT32_MAX, 1);
    if (code == 's') seed = (uint64_t)parse_number(name, 0x1p53 - 1, 1);
    if (code == 'f') forcing_path = optarg;
    if (code == 'r') rainfall_sigma = parse_number(name, 2, 0);
    if (code == 'u') context.unit_seconds = parse_number(name, 86400, 0);
    if (code == 'g') context.unit_sigma = parse_number(name, 3, 0);
    if (code == 't' && open_execution_trace(optarg) != 0) return 2;
    if (code == 'v') verified_directory = optarg;
    if (code == 'h' || code == '?') {
      fputs(kUsage, code == 'h' ? stdout : stderr);
      return code == 'h' ? 0 : 2;
    }
  }
  if (optind < argument_count) {
    fprintf(stderr, "unexpected argument \"%s\"\n%s", arguments[optind], kUsage);
    return 2;
  }
  if (initialize_basin(seed, forcing_path, rainfall_sigma, MEMBER_DAY_COUNT, MEMBER_ROW_COUNT,
                       &context.basin) != 0) {
    return 2;
  }

  int status = create_input_type(&ensemble.input_type);
  if (status == MC_SUCCESS) status = create_result_type(&ensemble.result_type);
  if (status == MC_SUCCESS && verified_directory != NULL) {
    return verify_results(verified_directory, ensemble.unit_count, ensemble.result_type,
                          sizeof(member_result), check_result, &context);
  }
  if (status == MC_SUCCESS) status = mc_run_ensemble(&ensemble);
  if (status != MC_SUCCESS) fprintf(stderr, "flood_ensemble: %s\n", mc_get_last_error());
  return status;
}
