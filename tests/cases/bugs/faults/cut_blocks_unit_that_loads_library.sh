#!/bin/bash
# Units take 4 s, and load a library with dlopen, as some numerical libraries do at their first call. The remote site s1
# is cut off, beginning during its first units.
# Expected: the two workers of s1 start further units during the cut.
source "$(dirname "$0")/../../lib/barrier.sh"

echo 'int get_value(void) { return 7; }' > plugin.c
cc -shared -fPIC plugin.c -o plugin.so || report_setup_error "plugin.c does not compile"
cat > model.c <<'SOURCE'
#include <dlfcn.h>
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static const char* library_path;
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  FILE* file = fopen("starts", "a");
  fprintf(file, "%d %s\n", (int)unit_id, getenv("METACOMM_SITE"));
  fclose(file);
  *(int*)result = ((int (*)(void))dlsym(dlopen(library_path, RTLD_NOW), "get_value"))();
  do sleep(4); while (access(BARRIER_PATH, F_OK) != 0);
  return 0;
}
int main(int argument_count, char** arguments) {
  library_path = arguments[1];
  if (atoi(arguments[2])) dlopen(library_path, RTLD_NOW);
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 300, .result_type = MPI_INT, .compute_result = compute_result});
}
SOURCE
compile_program model.c model -ldl "-DBARRIER_PATH=\"$barrier_path\""
write_three_sites 2 2 2
touch starts
metacomm run --quiet --config sites.toml --output out -- ./model "$PWD/plugin.so" "${CONTROL:-0}" 2> stderr &
count_site_starts() { grep -c ' s1$' starts; }
has_started() { (($(count_site_starts) >= 2)); }
wait_until $hang_timeout has_started || report_setup_error "s1 did not start"
wait_until $hang_timeout has_status out "status['sites'][1]['queued_count'] >= 14" || report_setup_error "s1 has fewer than 14 queued units"
metacomm testbed cut out s1 > /dev/null || report_setup_error "the cut has failed"
initial_count=$(count_site_starts)
release_barrier
has_continued() { (($(count_site_starts) - initial_count >= 8)); }
wait_until $hang_timeout has_continued && report_pass "s1 has started 8 units during the cut"
report_failure "s1 has started $(($(count_site_starts) - initial_count)) units during a cut of $hang_timeout s"
