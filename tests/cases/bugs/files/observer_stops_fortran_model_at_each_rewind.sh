#!/bin/bash
# A Fortran model rewinds and rewrites a scratch unit in each time step. gfortran calls ftruncate each time, and the observer now
# stops the member at every such call, although the file was not opened to append. With 10,000 calls, a member of 0.16 s took 0.7 s.
# Expected: the number of stops does not grow with the number of time steps.
# CONTROL=1 does not rewind.
source "$(dirname "$0")/../../lib/common.sh"

rewind_statement='rewind(10)'
[ "${CONTROL:-0}" != 1 ] || rewind_statement='continue'
cat > model.f90 <<FORTRAN
program model
  integer :: step
  open(10, status='scratch')
  do step = 1, 5000
    $rewind_statement
    write(10, *) step
  end do
  call execute_command_line('awk ''/^voluntary/ { print \$2 }'' /proc/\$PPID/status')
end
FORTRAN
gfortran model.f90 -o model || report_setup_error "model.f90 does not compile"
printf '%s\n' x 1 > table.csv
run_job $hang_timeout --workers 1 --table table.csv -- ./model '{x}'
stop_count=$(metacomm export out 2> /dev/null | grep -oE '^0,saved,1,"?[0-9]+' | grep -oE '[0-9]+$')
[ -n "$stop_count" ] || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
((stop_count < 2500)) && report_pass "$stop_count voluntary context switches"
report_failure "$stop_count voluntary context switches in 5000 time steps"
