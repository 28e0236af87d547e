#!/bin/bash
# Promise (docs/agreement.md): a difference is accepted if randomness explains it.
# Trigger: every element of a field is random. Some are near DBL_MAX, so that the L2 norm overflows, and some are NaN.
# Units test whether a file is empty, and the user fills that file during the run, which causes a check.
# Expected: exit status 0.
# CONTROL=1 scales the large elements to at most 1e300.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <math.h>
#include <metacomm.h>
#include <stdlib.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>
enum { kElementCount = 128 };
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  char** arguments = context;
  double* values = result;
  uint32_t samples[kElementCount];
  struct stat marker;
  if (stat(arguments[2], &marker) != 0 || marker.st_size == 0) usleep(50000);
  for (int index = 0; index < kElementCount; ++index) {
    if (getrandom(&samples[index], sizeof *samples, 0) != sizeof *samples) return 1;
    const double fraction = samples[index] / 4294967296.0;
    values[index] = index % 2 == 0 ? fraction * atof(arguments[1]) : samples[index] % 2 == 0 ? fraction : NAN;
  }
  return 0;
}
int main(int argc, char** argv) {
  mc_ensemble ensemble = {.unit_count = 2000, .compute_result = compute_result, .context = argv};
  mc_create_record_type(sizeof(double[kElementCount]), &(mc_field){"values", 0, MPI_DOUBLE, kElementCount}, 1,
                        &ensemble.result_type);
  return mc_run_ensemble(&ensemble);
}
C
compile_program model.c model
printf '[[site]]\nname = "home"\nworkers = 2\n' > sites.toml
magnitude=$([ -n "${CONTROL:-}" ] && echo 1e300 || echo 1.7e308)
touch marker
timeout -k 5 $hang_timeout metacomm run --quiet --config sites.toml --output out -- ./model $magnitude "$PWD/marker" 2> stderr &
job_pid=$!
wait_for_saved_count out 10
echo 1 > marker
wait $job_pid
exit_status=$?
((exit_status == 0)) && report_pass "exit status 0"
((exit_status == 2)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
report_failure "exit status 2: $(grep -m 1 -o 'does not reproduce.* in unit [0-9]*' stderr || tail -n 1 stderr)"
