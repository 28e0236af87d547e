#!/bin/bash
# A table run without the observer runs an installed model. The site's `directory` has no room for a copy of that executable, as under a
# home quota. The model is reinstalled while the job runs. The later rows come from the new build, and the run has status 0.
# Promises: R1 (one revision's results come from one program), R7.
# Expected: every result is that of the first build, or the run is refused, as it is with the observer.
# Cause: CodePin::PinFile (src/ensemble/identity/code_pin.cc) only logs the failed copy, and PinnedExecutable::IsChanged
# (src/table/member/pinning/pinned_executable.cc) returns false without a copy.
# CONTROL=1 has room for the copy.
[ -n "${IS_IN_NAMESPACES:-}" ] ||
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount bash "$0"
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir scratch site_directory
mount -t tmpfs -o size=$(is_control && echo 200m || echo 8m) none site_directory && mount -t tmpfs none /mnt ||
  report_setup_error "a tmpfs cannot be mounted"
release_resources() { umount -l "$work_directory/site_directory"; }
mkdir /mnt/bin
PATH=/mnt/bin:$PATH
write_ssh_site
sed -i '0,/workers = 1/s//workers = 0/' sites.toml
sed -i "1i observe = false\nunobserved = { inputs = [], side_effects = false }\norder = \"id\"" sites.toml
cat > model.c <<C
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
char tables[16 << 20] = {1};
int main(int argc, char** argv) {
  while (atoi(argv[1]) > 5 && access("$barrier_path", F_OK) != 0) usleep(100000);
  printf("%d", SCALE * tables[0] * atoi(argv[1]));
}
C
cc -DSCALE=1 model.c -o /mnt/bin/model && cc -DSCALE=2 model.c -o /mnt/new_model || report_setup_error "model.c does not compile"
write_table 20
start_job --config sites.toml --scratch-directory "$PWD/scratch" --table table.csv -- model {x}
wait_for_saved_count out 5
mv /mnt/new_model /mnt/bin/model
release_barrier
wait_for_job
report_job_outcome '$4 == $3' "are those of the new build"
