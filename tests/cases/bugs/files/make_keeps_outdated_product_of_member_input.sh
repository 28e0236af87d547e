#!/bin/bash
# Each member's directory comes with --input. The wrapper runs `make`, which derives grid.txt from dem.txt. The user has
# corrected dem.txt since grid.txt was made.
# Expected: the values of the same wrapper in the directory itself, where make rebuilds grid.txt; or a refusal.
# CONTROL=1 removes grid.txt from the directories.
source "$(dirname "$0")/../../lib/single_host.sh"
command -v make > /dev/null || report_setup_error "make is not installed"

for x in 1 2 3 4; do
  mkdir basin$x
  echo 7 > basin$x/dem.txt
  printf 'grid.txt: dem.txt\n\tcp dem.txt grid.txt\n' > basin$x/Makefile
  is_control || { echo 1 > basin$x/grid.txt && touch -d '1 day ago' basin$x/grid.txt; }
done
echo 'make -s -C basin && printf $(($1 * $(cat basin/grid.txt)))' > model.sh
write_table 4
run_job $hang_timeout --workers 1 --table table.csv --input 'basin{x}:basin' -- sh model.sh {x}
report_job_outcome '$4 == 7 * $3' "come from the outdated grid.txt"
