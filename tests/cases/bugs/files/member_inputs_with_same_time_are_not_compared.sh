#!/bin/bash
# During a run, the files of --input are replaced by others of the same size and modification time, as from an archive
# with fixed times.
# Expected: every result has the first version's value, or the job has a nonzero status.
# CONTROL=1 gives the new files another time.
source "$(dirname "$0")/../../lib/single_host.sh"

write_inputs() {
  mkdir -p rain new_rain
  for x in $(seq 1500); do echo "$1" > new_rain/$x.txt; done
  touch --date "$2" new_rain/* && mv new_rain/* rain
}
write_inputs 10 2020-01-01
echo 'sleep 0.02; printf $(($(cat rain.txt) * $1))' > model.sh
write_table 1500
command=(--workers 2 --table table.csv --input 'rain/{x}.txt:rain.txt' -- sh model.sh {x})
start_job "${command[@]}"
wait_for_saved_count out 4
write_inputs 20 $(is_control && echo 2020-01-02 || echo 2020-01-01)
require_unsaved_units 500
wait_for_job
report_job_outcome '$4 == 10 * $3' "come from the replaced files"
