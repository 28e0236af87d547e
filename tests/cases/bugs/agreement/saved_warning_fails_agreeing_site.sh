#!/bin/bash
# A table run saves a column of heads, and the Fortran model's error output as model.err. Both sites compute identical
# heads. One build prints gfortran's "Note: The following floating-point exceptions are signalling", and the other
# prints nothing.
# Expected: status 0.
# CONTROL=1 names the file model.log.
source "$(dirname "$0")/../../lib/single_host.sh"

error_file=model.err
! is_control || error_file=model.log
mkdir away_project
write_ssh_site "working_directory = \"$PWD/away_project\""
cat > model.f90 <<'FORTRAN'
program model
  real :: storage
  character(20) :: argument
  integer :: step, inflow
  call get_command_argument(1, argument)
  read(argument, *) inflow
  storage = inflow
  do step = 1, 200
    storage = storage * 0.3
  end do
  print *, inflow + 0.5 + storage
  stop
end
FORTRAN
gfortran model.f90 -o model || report_setup_error "model.f90 does not compile"
gfortran -ffpe-summary=none model.f90 -o away_project/model
write_table 40
run_job $hang_timeout --config sites.toml --table table.csv --output-column 'head=-,shape=scalar' --output-file $error_file \
  --discard-stdout -- sh -c "sleep 0.2; \"\$0\" \"\$1\" 2> $error_file" ./model '{x}'
((exit_status == 2)) && report_failure "exit status 2: $(grep -o -m 1 "site away .* in unit [0-9]*" stderr)"
require_success "the run"
report_pass "the site is accepted"
