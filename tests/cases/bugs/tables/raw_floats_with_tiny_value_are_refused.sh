#!/bin/bash
# A Fortran model writes two bare floats: an RMSE between 2 and 8, and a likelihood below 1e-30.
# Expected: all 30 members are saved.
# CONTROL=1 has likelihoods above 1e-30.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.f90 <<FORTRAN
character(20) :: argument
call get_command_argument(1, argument)
read (argument, *) x
open (10, file='fit.bin', access='stream', form='unformatted')
write (10) 2 + sqrt(x + 0.3), exp(-$(is_control && echo 30 || echo 70) - x / 2)
end
FORTRAN
gfortran model.f90 -o model || report_setup_error "model.f90 does not compile"
write_table 30
write_local_site 2 'max_attempts = 1'
run_job $hang_timeout --config sites.toml --table table.csv --output-array fit=fit.bin,type=float -- ./model '{x}'
saved_count=$(count_saved_rows out)
((saved_count == 30)) && report_pass "all members are saved"
report_failure "$saved_count of 30 members are saved: $(metacomm failures out | grep -m 1 fit.bin)"
