#!/bin/bash
# Rank 1, at an ssh site, reads an input file, computes for 4 s and sends rank 0 its result. The link to that site fails
# meanwhile, and the user cancels the job. When the link is back, the user corrects the input and repeats the command.
# An ssh login takes 1 s.
# Expected: the second launch prints "result 200" and has exit status 0.
# CONTROL=1 cancels the job without the link failure.
source "$(dirname "$0")/../../lib/network.sh"

cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, value = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) {
    if (fscanf(fopen(argv[1], "r"), "%d", &value) != 1) return 1;
    fclose(fopen(argv[2], "w"));
    sleep(4);
    while (value == 1 && access(argv[3], F_OK) != 0) usleep(10000);
    value *= 100;
    MPI_Send(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  } else {
    MPI_Recv(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("result %d\n", value);
    fflush(stdout);
  }
  return MPI_Finalize();
}
C
compile_program model.c model
add_host 2
printf '#!/bin/sh\nsleep %s\nexec ssh -F "%s" "$@"\n' "${LOGIN_SECONDS:-1}" "$PWD/ssh/config" > delayed_login
chmod +x delayed_login
write_two_sites 'hosts = ["10.9.0.2"]' "ssh_command = [\"$PWD/delayed_login\"]"
program=("$PWD/model" "$PWD/input" "$PWD/has_started" "$PWD/may_send")

echo 1 > input
start_job $hang_timeout "${program[@]}"
wait_until $hang_timeout test -e has_started || report_setup_error "rank 1 did not start: $(tail -n 1 stderr)"
[ "${CONTROL:-0}" = 1 ] || { cut_off_host 2; touch may_send; }
timeout $hang_timeout metacomm cancel out > /dev/null || report_setup_error "metacomm cancel failed"
finish_job
[ ! -s stdout ] || report_setup_error "the first launch was not cancelled in time"
reconnect_host 2
sleep 1

echo 2 > input
start_job $hang_timeout "${program[@]}"
finish_job
summary="exit status $exit_status (124 is a timeout) and '$(cat stdout)'"
((exit_status == 0)) && [ "$(cat stdout)" = "result 200" ] && report_pass "$summary"
report_failure "the second launch has $summary; expected 0 and 'result 200'"
