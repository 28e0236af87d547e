#!/bin/bash
# Of 40,000 units, 20 are floods and the others have a depth of 0. The second site's build gives ten times the depth. It agrees on a
# dry unit, saves some of the floods, and is never compared on one. The run has status 0 and no warning. So has release 0.5.0.
# Promise: R14, R15; a context that has saved a nonzero result must have agreed on one.
# Expected: the depths of the master's build, or a refusal.
# Cause: ContextCheck::SeekInformativeUnit (src/ensemble/master/contexts/context_check_units.cc) reads 64 evenly spread units per
# search. If all are dry, the last search is not repeated, and Conclude takes all of the site's results for dry.
# CONTROL=1 makes every third unit a flood.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <unistd.h>
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  *(double*)result = unit_id > 20000 && unit_id % INTERVAL == 0 ? FACTOR * 2.5 : 0;
  return usleep(300);
}
int main(int argc, char** argv) {
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 40000, .result_type = MPI_DOUBLE, .compute_result = compute_result});
}
C
interval=$(is_control && echo 3 || echo 997)
mkdir away_project
compile_program model.c model -DFACTOR=1 -DINTERVAL="$interval"
compile_program model.c away_project/model -DFACTOR=10 -DINTERVAL="$interval"
write_ssh_site "program = [\"$PWD/away_project/model\"]"
sed -i '1i order = "id"' sites.toml
run_job "$hang_timeout" --config sites.toml -- "$PWD/model"
report_job_outcome '$3 < 3' "have ten times the depth"
