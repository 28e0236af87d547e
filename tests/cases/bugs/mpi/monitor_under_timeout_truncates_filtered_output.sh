#!/bin/bash
# The wrapper of an MPI program compresses each rank's output with `exec > >(gzip)`, and starts a monitor under
# `timeout`, which makes a process group of its own. The agent does not kill that monitor, which holds the pipe open, but
# kills gzip. The job ends with status 0 and empty files.
# Expected: both files have all 1,000 lines.
# CONTROL=1 keeps the monitor in the rank's process group, with `timeout --foreground`.
source "$(dirname "$0")/../../lib/common.sh"

printf '#include <mpi.h>\nint main(void) { MPI_Init(0, 0); return MPI_Finalize(); }\n' > model.c
compile_program model.c model
cat > wrapper.sh <<'SCRIPT'
#!/bin/bash
exec > >(gzip > "series.$METACOMM_RANK.gz")
[ "${CONTROL:-0}" != 1 ] || option=--foreground
timeout $option 1000 sh -c 'while sleep 1 && [ -e wrapper.sh ]; do date >> monitor.log; done' &
seq 1000
./model
SCRIPT
chmod +x wrapper.sh
timeout -k 5 $hang_timeout mpiexec.metacomm -n 2 ./wrapper.sh > stdout 2> stderr || report_failure "exit status $?"
line_count=$(cat series.0.gz series.1.gz | gunzip 2> /dev/null | wc -l)
((line_count == 2000)) && report_pass "the files have all 2000 lines"
report_failure "exit status 0; the files have $line_count of 2000 lines"
