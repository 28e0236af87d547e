#!/bin/bash
# A program has its own handler for SIGTERM. Its batch site is drained while a unit runs there. The unit finishes, but its
# result is discarded, and the other site computes it again.
# Promise DR1: `drain` lets running units finish, and no running unit is lost.
# Expected: each unit runs once.
# Cause: AllocationRunner::SendDirective releases an allocation with StopStage::kDraining, which sends SIGTERM to its workers.
# A worker cannot tell that from a batch system's signal, after which it discards the result (drain_signal.h).
# CONTROL=1 leaves out the handler.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.c <<'C'
#include <metacomm.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void handle_signal(int number) {}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  char** arguments = context;
  FILE* log = fopen(arguments[1], "a");
  fprintf(log, "%d %s\n", (int)unit_id, getenv("METACOMM_SITE"));
  fclose(log);
  while (access(arguments[2], F_OK) != 0) usleep(100000);
  *(double*)result = unit_id;
  return 0;
}
int main(int argc, char** argv) {
  if (HAS_HANDLER) signal(SIGTERM, handle_signal);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 4, .result_type = MPI_DOUBLE, .compute_result = compute_result, .context = argv});
}
C
compile_program model.c model -DHAS_HANDLER=$(is_control && echo 0 || echo 1)
printf '%s\n' '[[site]]' 'name = "home"' 'workers = 1' '[[site]]' 'name = "campus"' "first_port = $(choose_first_port)" \
  'emulate_hosts = { count = 1, cores = 1, memory = "4GiB" }' 'emulate_batch = { hosts_per_allocation = 1 }' > sites.toml
start_job --config sites.toml -- "$PWD/model" /proc/$$/cwd/starts.log "$barrier_path"
wait_until $hang_timeout grep -qs campus starts.log || report_setup_error "no unit has started at campus"
unit_id=$(awk '$2 == "campus" { print $1; exit }' starts.log)
metacomm drain out --site campus > /dev/null || report_setup_error "drain failed"
# The unit needs 10 s more.
wait_until 10 has_status out "status['sites'][1]['drain'] == 'drained'"
release_barrier
wait_for_job
require_success "the run"
site=$(metacomm export out --provenance --units "$unit_id" 2> /dev/null | grep -o -m 1 'campus\|home' | head -n 1)
[ "$site" = campus ] || report_failure "the running unit's result was discarded, and site $site computed it again"
report_pass "the running unit's result is saved"
