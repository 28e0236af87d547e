#!/bin/bash
# The wrapper of an MPI program starts a monitor that never ends, and pipes a setting into it: `echo 1 | monitor &`.
# Expected: the job ends without waiting for the monitor, as with any other background process.
# CONTROL=1 gives the monitor no pipe.
source "$(dirname "$0")/../../lib/common.sh"

printf '#include <mpi.h>\nint main(void) { MPI_Init(0, 0); return MPI_Finalize(); }\n' > model.c
compile_program model.c model
cat > wrapper.sh <<'SCRIPT'
#!/bin/bash
run_monitor() { while sleep "$1"; do date >> monitor.log; done; }
if [ "${CONTROL:-0}" = 1 ]; then run_monitor 1 & else echo 1 | { read -r interval; run_monitor "$interval"; } & fi
./model
SCRIPT
chmod +x wrapper.sh
timeout -k 5 $hang_timeout mpiexec.metacomm -n 2 ./wrapper.sh > stdout 2> stderr && report_pass "the job has ended"
report_failure "exit status $? (124 is a timeout); expected 0"
