#!/bin/bash
# Members rename their parameter file to one path in a project directory, and the model reads it back. Such a run must be refused. The site's
# `directory` becomes full, as a home quota does. The conflict is then missed: members save each other's values, and the run has status 0.
# Promises: R10 (units that share a work file end the run with status 2), L3.
# Expected: every result is that of its own row, or the run is refused.
# Cause: WriteSlot (src/ensemble/observer/host_files.cc) ignores a failed pwrite to workers/file-writers, so no writer leaves a mark.
# CONTROL=1 does not fill the directory.
[ -n "${IS_IN_NAMESPACES:-}" ] ||
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount bash "$0"
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir project scratch site_directory
mount -t tmpfs -o size=32m none site_directory || report_setup_error "a tmpfs cannot be mounted"
release_resources() { umount -l "$work_directory/site_directory"; }
write_ssh_site
sed -i '0,/workers = 1/s//workers = 0/; s/workers = 1/workers = 2/' sites.toml
cat > model.sh <<SCRIPT
touch $barrier_path.\$2
until [ -e $barrier_path ]; do sleep 0.1; done
cd "\$1"
printf \$2 > new.\$2
mv new.\$2 in.txt
sleep 0.2
cat in.txt
SCRIPT
write_table 20
start_job --config sites.toml --scratch-directory "$PWD/scratch" --table table.csv -- sh model.sh "$PWD/project" {x}
have_two_members_started() { (($(compgen -G 'barrier.*' | wc -l) >= 2)); }
wait_until $hang_timeout have_two_members_started || report_setup_error "the members have not started: $(tail -n 1 stderr)"
is_control || cat /dev/zero > site_directory/other_data 2> /dev/null
release_barrier
wait_for_job
report_job_outcome '$4 == $3' "are those of another member"
