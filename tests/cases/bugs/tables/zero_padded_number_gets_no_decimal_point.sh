#!/bin/bash
# Promise: a number in a PEST field gets a decimal point, because Fortran would scale it otherwise.
# Expected: in a column with 05, 10 and 15, the model reads 5, 10 and 15, or the table is refused.
# CONTROL=1 writes 5 without the zero.
source "$(dirname "$0")/../../lib/formats.sh"
require_commands gfortran

cat > model.f90 <<'FORTRAN'
program model
  real(8) :: depth
  open (10, file='input')
  read (10, '(G15.6)') depth
  print '(F12.6)', depth
end program
FORTRAN
gfortran model.f90 -o model || report_setup_error "model.f90 does not compile"
printf 'ptf ~\n~depth        ~\n' > input.tpl
printf 'depth\n%s\n10\n15\n' "$(select_variant 05 5)" > table.csv
run_table --workers 1 --template input.tpl -- ./model
check_outcome "the PEST field" stdout "5|10|15" 'leading zero|identifier|ambiguous|text-column'
report_findings
