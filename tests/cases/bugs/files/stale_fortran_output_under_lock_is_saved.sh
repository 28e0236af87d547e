#!/bin/bash
# Members take turns in one directory under flock. The Fortran model opens out.txt with the default status, and stops
# early with status 0 for every fifth member.
# Expected: no member is saved with another's value, or the job has a nonzero status.
# CONTROL=1 opens the file with status='replace'.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
cat > model.f90 <<FORTRAN
read (*, *) i
if (mod(i, 5) == 0) stop
open (11, file='out.txt'$(is_control && echo ", status='replace'"))
write (11, '(i0)') i
end
FORTRAN
gfortran model.f90 -o project/model || report_setup_error "model.f90 does not compile"
echo "cd $PWD/project; exec 9> lock; flock 9; echo \$1 | ./model; printf %s \$(cat out.txt)" > model.sh
write_table 30
write_local_site 3 'order = "id"'
run_job $hang_timeout --config sites.toml --table table.csv -- sh model.sh '{x}'
report_job_outcome "\$3 == \$4" "are another member's output"
