#!/bin/bash
# Promise (docs/agreement.md): a site that does not reproduce a saved result ends the job with status 2.
# Trigger: a deterministic model marks dry cells with -DBL_MAX. The second site has another rainfall in a variable, so
# all of its depths differ, and it has fewer dry cells.
# Expected: every saved result has the rainfall of the master's site, or the job has a nonzero exit status.
# CONTROL=1 marks dry cells with -9999.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
enum { kCellCount = 16 };
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  const double rainfall = atof(getenv("RAINFALL")), no_data_value = atof(((char**)context)[1]);
  for (int cell = 0; cell < kCellCount; ++cell) ((double*)result)[cell] = rainfall > cell ? rainfall - cell : no_data_value;
  /* A slow start must leave site away some units. */
  if (strcmp(getenv("METACOMM_SITE"), "away") == 0) mkdir(BARRIER_PATH, 0700);
  do usleep(50000); while (access(BARRIER_PATH, F_OK) != 0);
  return 0;
}
int main(int argc, char** argv) {
  mc_ensemble ensemble = {.unit_count = 300, .compute_result = compute_result, .context = argv};
  mc_create_record_type(sizeof(double[kCellCount]), &(mc_field){"depth", 0, MPI_DOUBLE, kCellCount}, 1,
                        &ensemble.result_type);
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
printf '[[site]]\nname = "%s"\nworkers = 2\ncommand_prefix = ["env", "RAINFALL=%s"]\n' home 4.5 away 9.5 > sites.toml
sed -i '1i live_variables = ["RAINFALL"]' sites.toml
no_data_value=$([ -n "${CONTROL:-}" ] && echo -9999 || echo -1.7976931348623157e308)
run_job $hang_timeout --config sites.toml -- ./model "$no_data_value"
((exit_status == 2)) && grep -q 'does not reproduce' stderr && report_pass "the site is refused"
((exit_status == 0)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
wrong_count=$(count_saved_rows out '$3 != 4.5')
((wrong_count > 0)) || report_setup_error "the second site has saved no result"
report_failure "exit status 0, and $wrong_count of 300 results have the other site's rainfall; run printed: $(cut -c 1-200 stderr)"
