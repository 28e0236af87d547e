#!/bin/bash
# A linked Monte Carlo model seeds its generator once in main, and each unit draws one of two failure modes. Each site has its
# own site.cfg, which changes no result.
# Expected: status 0, as in release 0.3.0.
# CONTROL=1 gives both sites the same site.cfg.
source "$(dirname "$0")/../../lib/site_settings.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  FILE* settings = fopen("site.cfg", "r");
  if (!settings || fgetc(settings) == EOF || fclose(settings) != 0) return 1;
  /* A slow start must leave site away some units. */
  if (strcmp(getenv("METACOMM_SITE"), "away") == 0) mkdir(BARRIER_PATH, 0700);
  do usleep(10000); while (access(BARRIER_PATH, F_OK) != 0);
  *(int*)result = drand48() < 0.5 ? 1 : 2;
  return 0;
}
int main(void) {
  srand48(42);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 1500, .result_type = MPI_INT, .compute_result = compute_result});
}
C
compile_program model.c model "-DBARRIER_PATH=\"$barrier_path\""
write_two_site_model ''
write_site_settings threads=16 threads=32
is_control || {
  run_job $hang_timeout --config sites.toml -- "$PWD/model"
  ((exit_status == 2)) && grep -q 'site_files = \["site.cfg"\]' stderr || report_failure "exit status $exit_status without site_files"
  rm -d barrier
}
declare_paths site_files site.cfg
run_job $hang_timeout --config sites.toml -- "$PWD/model"
report_acceptance
