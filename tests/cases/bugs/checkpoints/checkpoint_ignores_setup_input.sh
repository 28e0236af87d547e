#!/bin/bash
# A C program reads forcing.txt in main, before mc_run_ensemble. The site `campus` has its own copy of that file. The
# job is cancelled while its first unit there has a checkpoint, the copy is corrected, and the job is resumed.
# Expected: the sum of 200 steps with the new forcing, or a refusal with status 2.
source "$(dirname "$0")/../../lib/common.sh"
cat > model.c <<'SOURCE'
#include <metacomm.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int forcing;
static void read_forcing(void) {
  FILE* file = fopen("forcing.txt", "r");
  if (file == NULL || fscanf(file, "%d", &forcing) != 1) exit(2);
  fclose(file);
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  if (forcing == 0) read_forcing();
  int state[2] = {0, 0}; /* The step, and the sum of the forcing. */
  MPI_Datatype type;
  mc_create_record_type(sizeof state, &(mc_field){"state", 0, MPI_INT, 2}, 1, &type);
  mc_load_checkpoint(state, type);
  while (state[0] < 200) {
    usleep(50000);
    ++state[0], state[1] += forcing;
    mc_save_checkpoint(state, type);
  }
  *(int*)result = state[1];
  return 0;
}
int main(int argument_count, char** arguments) {
  if (strcmp(arguments[1], "in_main") == 0) read_forcing();
  return mc_run_ensemble(&(mc_ensemble){.unit_count = 1, .result_type = MPI_INT, .compute_result = compute_result});
}
SOURCE
compile_program model.c model
mkdir campus
echo 1 | tee forcing.txt > campus/forcing.txt
cat > sites.toml <<TOML
checkpoint_interval = "200ms"
[[site]]
name = "home"
workers = 0
[[site]]
name = "campus"
workers = 1
working_directory = "$PWD/campus"
TOML
read_time=in_main
((${CONTROL:-0})) && read_time=in_unit
run_model() { timeout $hang_timeout metacomm run --quiet --config sites.toml --output out -- "$PWD/model" $read_time 2> stderr; }
run_model &
has_checkpoint() { [ -n "$(find out/gateways -path '*/checkpoints/*' 2> /dev/null)" ]; }
wait_until $hang_timeout has_checkpoint || report_setup_error "no checkpoint was stored"
sleep 2
metacomm cancel out > /dev/null
wait
echo 1000 > campus/forcing.txt
run_model
exit_status=$?
value=$(metacomm export out 2> /dev/null | awk -F, '$2 == "saved" { print $3 }')
summary="exit status $exit_status, saved value ${value:-none} (200 with the old file, 200000 with the new one)"
[[ -z $value && $exit_status = 2 || $value = 200 || $value = 200000 ]] && report_pass "$summary"
[ -n "$value" ] || report_setup_error "$summary"
report_failure "$summary"
