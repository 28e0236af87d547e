#!/bin/bash
# A rank's wrapper starts a monitor under `timeout`, with its commands in a here-string. There is no output filter. The
# agent takes the monitor for one, twice reports that it has killed it, and ends the job 30 s after the rank's exit.
# Expected: the job ends within 20 s of its ranks, since background processes get 10 s.
# CONTROL=1 gives the monitor its commands as an argument.
source "$(dirname "$0")/../../lib/common.sh"

printf '#include <mpi.h>\nint main(void) { MPI_Init(0, 0); return MPI_Finalize(); }\n' > model.c
compile_program model.c model
cat > wrapper.sh <<'SCRIPT'
#!/bin/bash
commands='while sleep 1 && [ -e wrapper.sh ]; do date >> monitor.log; done'
if [ "${CONTROL:-0}" = 1 ]; then timeout 1000 sh -c "$commands" & else timeout 1000 sh <<< "$commands" & fi
./model || exit
date +%s >> exit_times
SCRIPT
chmod +x wrapper.sh
timeout -k 5 $hang_timeout mpiexec.metacomm -n 2 ./wrapper.sh > stdout 2> stderr || report_failure "exit status $?"
delay=$(($(date +%s) - $(sort -n exit_times | tail -n 1)))
((delay <= 20)) && report_pass "the job ended $delay s after its ranks"
report_failure "the job ended $delay s after its ranks, and reported $(grep -c 'killed the background' stderr) kills"
