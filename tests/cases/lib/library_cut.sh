# Preamble of the cases in which a site is cut off before its workers load a library.
# shellcheck shell=bash
source "$(dirname "${BASH_SOURCE[0]}")/barrier.sh"

count_site_units() { grep -c ' s1$' finished; }
has_site_units() { (($(count_site_units) >= $1)); }

# start_cut_off_job VALUE_COUNT starts 400 units of 0.3 s with results of VALUE_COUNT doubles, and cuts off s1 during its
# first units. Units load a library with dlopen. With CONTROL=1, main has loaded it already.
start_cut_off_job() {
  echo 'int get_value(void) { return 7; }' > plugin.c
  compile_library plugin.c plugin.so
  cat > model.c <<'C'
#include <dlfcn.h>
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void append_line(const char* path, uint64_t unit_id) {
  FILE* file = fopen(path, "a");
  fprintf(file, "%d %s\n", (int)unit_id, getenv("METACOMM_SITE"));
  fclose(file);
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  char** arguments = context;
  append_line("started", unit_id);
  do usleep(300000); while (access(arguments[4], F_OK) != 0);
  *(double*)result = ((int (*)(void))dlsym(dlopen(arguments[1], RTLD_NOW), "get_value"))();
  append_line("finished", unit_id);
  return 0;
}
int main(int argument_count, char** arguments) {
  if (atoi(arguments[2])) dlopen(arguments[1], RTLD_NOW);
  MPI_Datatype type;
  MPI_Type_contiguous(atoi(arguments[3]), MPI_DOUBLE, &type);
  MPI_Type_commit(&type);
  return mc_run_ensemble(
      &(mc_ensemble){.unit_count = 400, .result_type = type, .compute_result = compute_result, .context = arguments});
}
C
  compile_program model.c model -ldl
  write_three_sites 0 2 0
  touch started finished
  start_job --config sites.toml -- ./model "$PWD/plugin.so" "${CONTROL:-0}" "$1" "$barrier_path"
  wait_until $hang_timeout is_site_ready || report_setup_error "s1 has not started two units and queued 20"
  metacomm testbed cut out s1 > /dev/null || report_setup_error "the cut has failed"
  release_barrier
}
is_site_ready() { (($(wc -l < started) >= 2)) && has_status out "status['sites'][1]['queued_count'] >= 20"; }
