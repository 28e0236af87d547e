#!/bin/bash
# A Fortran unit keeps its state in an integer array, the day and three storages, and calls mc_save_checkpoint(state,
# MPI_INTEGER) and mc_load_checkpoint(state, MPI_INTEGER), as it calls mc_describe_field(name, record, array,
# MPI_INTEGER). Its worker is killed once.
# Expected: the total is 600, as without the kill, or the calls return an error.
# CONTROL=1 does not kill the worker.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.f90 <<'FORTRAN'
module reservoir
  use, intrinsic :: iso_c_binding
  use metacomm
  use mpi
  implicit none
  interface
    integer(c_int) function usleep(microseconds) bind(C)
      import
      integer(c_int), value :: microseconds
    end function
  end interface
contains
  integer(c_int) function compute_result(unit_id, input, output, context) bind(C)
    integer(c_int64_t), value :: unit_id
    type(c_ptr), value :: input, output, context
    integer, pointer :: total
    integer :: state(4), status
    state = 0
    status = mc_load_checkpoint(state, MPI_INTEGER)
    do while (state(1) < 100 .and. (status == MC_SUCCESS .or. status == MC_ERR_NOT_FOUND))
      status = usleep(60000)
      state = state + [1, 1, 2, 3]
      status = mc_save_checkpoint(state, MPI_INTEGER)
    end do
    call c_f_pointer(output, total)
    total = sum(state(2:))
    compute_result = status
  end function
end module

program model
  use reservoir
  type(mc_ensemble) :: ensemble
  ensemble%unit_count = 1
  ensemble%result_type = MPI_INTEGER
  ensemble%compute_result = c_funloc(compute_result)
  if (mc_run_ensemble(ensemble) /= MC_SUCCESS) stop 1
end program
FORTRAN
mpifort.metacomm -O2 model.f90 -o model || report_setup_error "model.f90 does not compile"
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
timeout -k 5 $hang_timeout metacomm run --quiet --config sites.toml --output out -- ./model > stdout 2> stderr &
run_pid=$!
has_checkpoint() { [ -n "$(find out/gateways -path '*checkpoints/*' -type f -name '[0-9]*' ! -name '*.*' 2> /dev/null)" ]; }
has_checkpoint_or_ended() { has_checkpoint || ! is_job_running $run_pid; }
wait_until $hang_timeout has_checkpoint_or_ended || report_setup_error "no checkpoint was stored"
((${CONTROL:-0})) || kill -KILL $(list_pids out "process['role'] == 'worker'") 2> /dev/null
wait $run_pid
exit_status=$?
((exit_status == 1)) && report_pass "the calls have returned an error"
((exit_status == 0)) || report_setup_error "exit status $exit_status"
total=$(metacomm export out 2> /dev/null | tail -1 | cut -d, -f3)
((total == 600)) && report_pass "the total is $total"
report_failure "exit status 0, and the total is $total instead of 600"
