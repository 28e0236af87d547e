#!/bin/bash
# K13. A master's handle_result reads a damage factor from a file, and the program writes the total damage at its end. The master's
# site goes down, and another site, whose copy of that file differs, completes the job with ten times the total.
# Promise: OU8, a site whose copy of a file that the master reads differs does not keep the master.
# Expected: the total 210, or that the other site does not complete the job.
# Cause: the origin logs the file only after the callback has returned. If it is lost before that record is replicated, no site has it.
# CONTROL=1 gives all sites the same file.
# Expected failure: race
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cat > model.c <<C
#include <metacomm.h>
#include <stdio.h>
#include <unistd.h>
static int factor, total;
static int read_factor(void) {
  FILE* file = fopen("$work_directory/home/factor.txt", "r");
  return !file || fscanf(file, "%d", &factor) != 1 || fclose(file) != 0;
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  sleep(1);
  while (unit_id == 5 && access("$hold_path", F_OK) == 0) usleep(100000);
  *(int*)result = unit_id + 1;
  return 0;
}
static int handle_result(uint64_t unit_id, int status, const void* result, void* context) {
  if (!result || (unit_id == 4 && !factor && read_factor())) return 1;
  total += *(const int*)result;
  return 0;
}
int main(void) {
  int status = mc_run_ensemble(
      &(mc_ensemble){.unit_count = 6, .result_type = MPI_INT, .compute_result = compute_result, .handle_result = handle_result});
  if (status == 0) fprintf(fopen("$work_directory/total.txt", "w"), "%d\n", factor * total);
  return status;
}
C
compile_program model.c model
program=("$work_directory/model")
echo 10 > disks/127.0.0.1/home/factor.txt
echo $((${CONTROL:-0} ? 10 : 100)) | tee disks/127.0.0.{2,3}/home/factor.txt > /dev/null
hold_units
write_settings 'replica_sites = ["b", "c"]' 'site_takeover_timeout = "4s"' 'order = "id"'
add_ssh_site a 9000 127.0.0.1
add_ssh_site b 9100 127.0.0.2
add_ssh_site c 9200 127.0.0.3
echo 'workers = 0' >> sites.toml
start_run 127.0.0.1
wait_for_host_status 127.0.0.1 "status['takeover']['is_available'] and status['saved_count'] == 5"
kill_host 127.0.0.1
release_units
has_ended() { has_host_status 127.0.0.2 "status['state'] in ('complete', 'failed', 'refused', 'error', 'interrupted')"; }
# If no other site keeps the master, the job waits for the first one.
wait_until 60 has_ended
has_host_status 127.0.0.2 "status['state'] == 'complete'" || report_pass "the other sites have not completed the job"
wait_until $hang_timeout test -s total.txt || report_setup_error "the job is complete, but its program has written no total"
[ "$(cat total.txt)" = 210 ] && report_pass "the total is 210"
report_failure "the job is complete; expected the total 210, got $(cat total.txt)"
