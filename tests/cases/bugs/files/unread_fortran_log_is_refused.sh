#!/bin/bash
# A Fortran model writes a log at a fixed path, with a plain OPEN, and never reads it. It prints 1,500 progress lines
# while the log is open. An OpenMP loop has the same effect as those lines.
# Expected: status 0, with every member saved.
# CONTROL=1 prints 10 progress lines.
source "$(dirname "$0")/../../lib/serial.sh"

cat > model.f90 <<'FORTRAN'
program model
  character(1000) :: argument, log_path
  integer :: rain, step, step_count
  call get_command_argument(1, argument)
  read (argument, *) rain
  call get_command_argument(2, argument)
  read (argument, *) step_count
  call get_environment_variable('MODEL_LOG', log_path)
  open (9, file=log_path)
  write (9, *) 'started'
  flush (9)
  do step = 1, step_count
    print *, 'step', step
    flush (6)
  end do
  call sleep(1)
  close (9)
  open (8, file='flow.txt')
  write (8, *) 10 * rain
end program
FORTRAN
gfortran model.f90 -o model || report_setup_error "model.f90 does not compile with gfortran"
export MODEL_LOG=$PWD/run.log
write_table 9
run_job $hang_timeout --workers 3 --table table.csv --output-column flow=flow.txt --discard-stdout \
  -- ./model {x} "$([ -n "${CONTROL:-}" ] && echo 10 || echo 1500)"
((exit_status == 0 && $(count_saved_rows out '$4 == 10 * $3') == 9)) && report_pass "all 9 results are correct"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
