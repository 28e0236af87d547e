#!/bin/bash
# Each member reads its own storm, which each site keeps at its own path. The second site has outdated ones, and saves results
# before the master's site has read any, so the run ends with status 2 only then. The user resumes without the second site.
# Expected: status 2 until --recompute has discarded that site's results.
# CONTROL=1 adds --recompute to the resume.
# shellcheck disable=SC2016 # An awk condition.
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model ''
mkdir lustre gpfs
for x in $(seq 12); do echo 10 > lustre/storm_$x.txt; echo 1 > gpfs/storm_$x.txt; done
# Only the second site sees its directory.
echo "command_prefix = [\"unshare\", $([ $EUID = 0 ] || echo '"--map-root-user",') \"--mount\", \"sh\", \"$PWD/mount.sh\"]" >> sites.toml
mkdir away_storms
echo "mount --bind $PWD/gpfs $PWD/away_storms && exec \"\$@\"" > mount.sh
tee model.sh > away_project/model.sh <<SCRIPT
directory=$PWD/away_storms
if [ \$METACOMM_SITE = home ]; then
  directory=$PWD/lustre
  until [ -e $barrier_path ]; do sleep 0.1; done
else
  echo \$1 >> $barrier_path.log
  [ \$(wc -l < $barrier_path.log) != 4 ] || sleep 50
fi
printf \$((\$(cat \$directory/storm_\$1.txt) * \$1))
SCRIPT
write_table 12
arguments=(--config sites.toml --table table.csv -- sh model.sh '{x}')
start_job "${arguments[@]}"
wait_for_saved_count out 3
release_barrier
wait_for_job
((exit_status == 2)) || report_setup_error "the first run has exit status $exit_status"
! is_control || arguments=(--recompute "${arguments[@]}")
write_local_site 1
resume_job $hang_timeout "${arguments[@]}"
report_job_outcome '$4 == 10 * $3' "come from the failed site"
