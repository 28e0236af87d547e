#!/bin/bash
# A Python unit runs a model in tempfile.TemporaryDirectory(), as docs/files.md advises. The file system of TMPDIR is full for 10 s.
# The model does not check its writes, so its output is cut short. The sum of that output is saved, and the script has status 0.
# A table run repeats such an attempt.
# Promises: S7 ("a unit meets a full disk: it runs again"), L1.
# Expected: every result is the sum of the whole output.
# Cause: only MemberRunner calls Observer::SetPrivateDirectories, and has a StorageMonitor. For a unit of Python or of the ensemble API,
# PrivateFiles::RecordWriteError (src/ensemble/observer/private_files.cc) sees no failed write.
# CONTROL=1 leaves the file system empty.
[ -n "${IS_IN_NAMESPACES:-}" ] ||
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount bash "$0"
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir temporary
mount -t tmpfs -o size=8m none temporary || report_setup_error "a tmpfs cannot be mounted"
release_resources() { umount -l "$work_directory/temporary"; }
export TMPDIR=$PWD/temporary
cat > model.c <<C
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  FILE* output = fopen("out.txt", "w");
  for (int step = 0; step < 200000; ++step) fprintf(output, "%s\n", argv[1]);
  fclose(output);
  fclose(fopen("/proc/$$/cwd/has_run", "w"));
}
C
cc model.c -o model || report_setup_error "model.c does not compile"
cat > script.py <<PYTHON
import pathlib, subprocess, tempfile
import metacomm

def simulate(rain):
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["$PWD/model", str(rain)], cwd=directory, check=True)
        return sum(map(int, pathlib.Path(directory, "out.txt").read_text().split()))

if __name__ == "__main__":
    results = metacomm.map(simulate, {"rain": [1, 2, 3, 4]}, output="out", workers=1)
    print(*results["value"][:])
PYTHON
is_control || head -c 8000K /dev/zero > temporary/other_data
# The sleep is the duration of the fault.
(wait_until $hang_timeout test -e has_run && sleep 10 && rm -f temporary/other_data) &
run_script
report_script_outcome "200000 400000 600000 800000" "the saved sums are wrong"
