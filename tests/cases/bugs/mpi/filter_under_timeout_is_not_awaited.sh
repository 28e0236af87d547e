#!/bin/bash
# The wrapper of an MPI program compresses each rank's output with a filter under `timeout`, which has its own process
# group. The filter needs 3 s after the end of its input.
# Expected: both files have all 1,000 lines.
# CONTROL=1 runs the filter without `timeout`.
source "$(dirname "$0")/../../lib/common.sh"

printf '#include <mpi.h>\nint main(void) { MPI_Init(0, 0); return MPI_Finalize(); }\n' > model.c
compile_program model.c model
cat > wrapper.sh <<'SCRIPT'
#!/bin/bash
prefix=(timeout 1000)
[ "${CONTROL:-0}" != 1 ] || prefix=()
exec > >(exec "${prefix[@]}" sh -c 'lines=$(cat); sleep 3; echo "$lines" | gzip' > "series.$METACOMM_RANK.gz")
seq 1000
./model
SCRIPT
chmod +x wrapper.sh
timeout -k 5 $hang_timeout mpiexec.metacomm -n 2 ./wrapper.sh > stdout 2> stderr || report_failure "exit status $?"
line_count=$(cat series.0.gz series.1.gz | gunzip 2> /dev/null | wc -l)
((line_count == 2000)) && report_pass "the files have all 2000 lines"
report_failure "exit status 0; the files have $line_count of 2000 lines"
