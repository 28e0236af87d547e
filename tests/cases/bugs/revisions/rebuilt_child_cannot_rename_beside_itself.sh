#!/bin/bash
# A model that a Python unit starts finds its directory through /proc/self/exe. It writes peak_X.tmp there, and renames
# that to peak_X.txt. After a rebuild, the open is redirected from the mirror to the real directory, but the rename is not,
# and fails with ENOENT.
# Expected: every result comes from the old build (docs/revisions.md).
# CONTROL=1 does not rebuild.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.c <<'C'
#include <libgen.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  char temporary_path[4096], path[4096];
  const char* directory = dirname(realpath("/proc/self/exe", NULL));
  snprintf(temporary_path, sizeof path, "%s/peak_%s.tmp", directory, argv[1]);
  snprintf(path, sizeof path, "%s/peak_%s.txt", directory, argv[1]);
  FILE* file = fopen(temporary_path, "w");
  fprintf(file, "%d\n", SCALE * atoi(argv[1]));
  fclose(file);
  if (rename(temporary_path, path) == 0) return 0;
  perror("rename");
  return 1;
}
C
mkdir model
cc -DSCALE=1 model.c -o model/solve || report_setup_error "model.c does not compile"
# The observer ignores paths below /proc.
cat > script.py <<'PYTHON'
import os, pathlib, subprocess, time
import metacomm

def simulate(x):
    while x > 1 and not os.path.exists("/proc/self/cwd/barrier"):
        time.sleep(0.05)
    process = subprocess.run(["model/solve", str(x)], capture_output=True, text=True)
    if process.returncode != 0:
        raise RuntimeError(process.stderr.strip())
    return float(pathlib.Path(f"model/peak_{x}.txt").read_text())

if __name__ == "__main__":
    results = metacomm.map(simulate, {"x": [1, 2, 3, 4]}, output="out", workers=1, progress=False)
    print(*results["value"][:])
PYTHON
timeout $hang_timeout python script.py > stdout 2> stderr &
script_pid=$!
wait_for_saved_count out 1
[ -n "${CONTROL:-}" ] || cc -DSCALE=2 model.c -o model/solve
touch barrier
wait "$script_pid"
exit_status=$?
[ "$(cat stdout)" = "1.0 2.0 3.0 4.0" ] && report_pass "all results are correct"
report_failure "exit status $exit_status: $(cat stdout) $(grep Error stderr | tail -n 1)"
