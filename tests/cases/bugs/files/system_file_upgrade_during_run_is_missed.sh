#!/bin/bash
# The model reads a grid that a package has installed below /usr/share. The package is upgraded while the job runs.
# Expected: every result has the first version's value, or the job has a nonzero status.
# CONTROL=1 leaves out the upgrade.
[ -n "${IS_IN_NAMESPACES:-}" ] ||
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount bash "$0"
source "$(dirname "$0")/../../lib/barrier.sh"

mount -t tmpfs none /usr/share/misc || report_setup_error "cannot mount a tmpfs"
echo 10 > /usr/share/misc/geoid.txt
touch --date 2020-01-01 /usr/share/misc/geoid.txt
write_blocking_model 'printf $(($(cat /usr/share/misc/geoid.txt) * $1))'
write_table 20
write_local_site 1 'order = "id"'
start_job --config sites.toml --table table.csv -- sh model.sh {x}
wait_for_saved_count out 10
is_control || echo 20 > /usr/share/misc/geoid.txt
release_barrier
wait_for_job
report_job_outcome '$4 == 10 * $3' "come from the upgraded file"
