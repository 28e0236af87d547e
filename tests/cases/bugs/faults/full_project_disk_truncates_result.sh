#!/bin/bash
# Each member of a table run has its own run directory on a project file system, which is full for 10 s. The model does not check its
# writes, so its series is cut short. The member is saved with the sum of that series, and the run has status 0. The same fault in the
# scratch directory repeats the attempt.
# Promises: S7 ("a unit meets a full disk: it runs again"), L1.
# Expected: every result is the sum of the whole series.
# Cause: PrivateFiles::HasLittleSpace and RecordWriteError (src/ensemble/observer/private_files.cc), and StorageMonitor, watch only the
# scratch directory and TMPDIR, although the observer knows the other files that the unit writes.
# CONTROL=1 leaves the file system empty.
[ -n "${IS_IN_NAMESPACES:-}" ] ||
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount bash "$0"
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir project
mount -t tmpfs -o size=8m none project || report_setup_error "a tmpfs cannot be mounted"
release_resources() { umount -l "$work_directory/project"; }
cat > model.c <<'C'
#include <stdio.h>
int main(int argc, char** argv) {
  FILE* output = fopen("series.txt", "w");
  for (int step = 0; step < 200000; ++step) fprintf(output, "%s\n", argv[1]);
  fclose(output);
}
C
cc model.c -o model || report_setup_error "model.c does not compile"
cat > member.sh <<SCRIPT
set -e
mkdir -p $PWD/project/run_\$1
cd $PWD/project/run_\$1
$PWD/model \$1
awk '{ sum += \$1 } END { printf "%d", sum }' series.txt
touch /proc/$$/cwd/has_run
SCRIPT
write_table 4
is_control || head -c 7600K /dev/zero > project/other_data
# The sleep is the duration of the fault.
(wait_until $hang_timeout test -e has_run && sleep 10 && rm -f project/other_data) &
run_job $hang_timeout --workers 1 --table table.csv -- sh member.sh {x}
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$4 == 200000 * $3' "are sums of a truncated series"
