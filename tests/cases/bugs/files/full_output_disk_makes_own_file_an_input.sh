#!/bin/bash
# Members use a cache in a project directory if it exists. The disk of the output directory is full while the fifth member creates that
# cache. Once there is space again, the run ends with status 2, since it takes that file for somebody else's change.
# Promises: L9 (a full result disk pauses the job, which continues by itself), R8.
# Expected: status 0.
# Cause: PathJournal::AppendPath (src/ensemble/observer/path_journal.cc) and WriteSlot (host_files.cc) ignore their failed writes, so nothing
# records that the job has created the file.
# CONTROL=1 does not fill the disk.
[ -n "${IS_IN_NAMESPACES:-}" ] ||
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --mount bash "$0"
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir project scratch out
mount -t tmpfs -o size=32m none out || report_setup_error "a tmpfs cannot be mounted"
release_resources() { umount -l "$work_directory/out"; }
cat > model.sh <<SCRIPT
cd "\$1"
if [ \$2 = 5 ]; then
  touch $barrier_path.started
  until [ -e $barrier_path ]; do sleep 0.1; done
  echo 1 > new.cache; mv new.cache mesh.cache
fi
factor=1
[ ! -e mesh.cache ] || factor=\$(cat mesh.cache)
sleep 0.2
printf \$((\$2 * factor))
SCRIPT
write_table 20
start_job --workers 1 --scratch-directory "$PWD/scratch" --table table.csv -- sh model.sh "$PWD/project" {x}
wait_until $hang_timeout test -e barrier.started || report_setup_error "no member has started: $(tail -n 1 stderr)"
is_control || cat /dev/zero > out/other_data 2> /dev/null
release_barrier
wait_until $hang_timeout test -e project/mesh.cache || report_setup_error "no member has created the cache"
rm -f out/other_data
wait_for_job
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr | cut -c 1-250)"
report_job_outcome '$4 == $3' "are wrong"
