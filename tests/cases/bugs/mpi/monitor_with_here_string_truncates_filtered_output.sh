#!/bin/bash
# The wrapper of an MPI program compresses each rank's output with `exec > >(gzip)`, and starts a monitor under `timeout`
# with its commands in a here-string, which bash 5.1 and later pass through a pipe. The agent spares that monitor as a
# filter, although it is in another process group and holds gzip's pipe, and then kills gzip. The job ends with status 0
# and empty files. FIFO=1 has that effect with a plain monitor, and a gzip that reads a named pipe.
# Expected: both files have all 1,000 lines.
# CONTROL=1 gives the monitor its commands as an argument.
source "$(dirname "$0")/../../lib/common.sh"

printf '#include <mpi.h>\nint main(void) { MPI_Init(0, 0); return MPI_Finalize(); }\n' > model.c
compile_program model.c model
cat > wrapper.sh <<'SCRIPT'
#!/bin/bash
commands='while sleep 1 && [ -e wrapper.sh ]; do date >> monitor.log; done'
if [ "${FIFO:-0}" = 1 ] && [ "${CONTROL:-0}" != 1 ]; then
  mkfifo "pipe.$METACOMM_RANK"
  gzip < "pipe.$METACOMM_RANK" > "series.$METACOMM_RANK.gz" &
  exec > "pipe.$METACOMM_RANK"
  sh -c "$commands" &
else
  exec > >(gzip > "series.$METACOMM_RANK.gz")
  if [ "${CONTROL:-0}" = 1 ]; then timeout 1000 sh -c "$commands" & else timeout 1000 sh <<< "$commands" & fi
fi
seq 1000
./model
SCRIPT
chmod +x wrapper.sh
timeout -k 5 $hang_timeout mpiexec.metacomm -n 2 ./wrapper.sh > stdout 2> stderr || report_failure "exit status $?"
line_count=$(cat series.0.gz series.1.gz | gunzip 2> /dev/null | wc -l)
((line_count == 2000)) && report_pass "the files have all 2000 lines"
report_failure "exit status 0; the files have $line_count of 2000 lines"
