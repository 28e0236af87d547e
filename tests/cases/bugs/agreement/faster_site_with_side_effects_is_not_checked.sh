#!/bin/bash
# Each member writes its own report, so units have side effects. The second site has an outdated data file. It has
# finished its members 30 s before the master's site saves its first one, as when there is one member for each worker.
# No fault occurs. Later executions take no time, to keep the case short.
# Expected: status 2 and the site's name. Both sites' workers run until the end.
# CONTROL=1 lets both sites take 3 s for a member.
source "$(dirname "$0")/../../lib/barrier.sh"

home_seconds=40 away_seconds=10
! is_control || home_seconds=3 away_seconds=3
mkdir reports away_project
write_ssh_site "working_directory = \"$PWD/away_project\""
declare_paths site_files scale.txt
tee model.sh > away_project/model.sh <<SH
echo report > $PWD/reports/\$2.txt
[ -e $barrier_path ] || sleep \$(test \$METACOMM_SITE = home && echo $home_seconds || echo $away_seconds)
[ \$METACOMM_SITE = away ] || touch $barrier_path
echo \$((\$(cat "\$1") * \$2)).5
SH
echo 10 > scale.txt
echo 1 > away_project/scale.txt
write_table 2
run_job $hang_timeout --config sites.toml --table table.csv --output-column 'peak=-,shape=scalar' --discard-stdout \
  -- sh model.sh scale.txt '{x}'
report_job_outcome '$4 == 10 * $3 + 0.5' "come from the other site's scale.txt"
