#!/bin/bash
# A calibration calls mc_add_units in handle_result, as in docs/calibration.md, and each trial writes its own report.
# The second site's build doubles every result. Both sites compute from start to end. No fault occurs.
# Expected: status 2 and the site's name.
# CONTROL=1 starts with all 40 units.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir reports
cat > model.c <<'C'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int trial_count;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* directory) {
  char path[4200];
  snprintf(path, sizeof path, "%s/%lu.txt", (char*)directory, (unsigned long)unit_id);
  FILE* report = fopen(path, "w");
  if (!report || fputs("normal termination\n", report) < 0 || fclose(report) != 0) return 1;
  usleep(700000);
  *(double*)result = SCALE * (unit_id + 0.25);
  return 0;
}
static int handle_result(uint64_t unit_id, int status, const void* result, void* directory) {
  return trial_count++ < 40 ? mc_add_units(1) : 0;
}
int main(int argc, char** argv) {
  trial_count = atoi(argv[1]);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = trial_count, .result_type = MPI_DOUBLE,
      .compute_result = compute_result, .handle_result = handle_result, .context = argv[2]});
}
C
compile_program model.c model -DSCALE=1
compile_program model.c away_model -DSCALE=2
write_ssh_site "program = [\"$PWD/away_model\"]"
run_job $hang_timeout --config sites.toml -- ./model "$(is_control && echo 40 || echo 16)" "$PWD/reports"
report_job_outcome '$3 == $1 + 0.25' "are twice those of the master's build"
