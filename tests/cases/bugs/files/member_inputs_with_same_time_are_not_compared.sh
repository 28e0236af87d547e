#!/bin/bash
# During a run, the files of --input are replaced by others of the same size and modification time, as from an archive
# with fixed times.
# Expected: every result has the first version's value, or the job has a nonzero status.
# CONTROL=1 gives the new files another time.
source "$(dirname "$0")/../../lib/single_host.sh"

# The files are too large to be sent all at once.
write_inputs() {
  mkdir -p rain new_rain
  for x in $(seq 80); do printf '%s\n%1000000s' "$1" '' > new_rain/$x.txt; done
  touch --date "$2" new_rain/* && mv new_rain/* rain
}
write_inputs 10 2020-01-01
# The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
until [ \$1 -le 4 ] || [ -e /proc/$$/cwd/barrier ]; do sleep 0.1; done
read -r rain < rain.txt
printf \$((rain * \$1))
SCRIPT
write_table 80
write_local_site 2 'order = "id"'
start_job --config sites.toml --table table.csv --input 'rain/{x}.txt:rain.txt' -- sh model.sh {x}
wait_until $hang_timeout has_status out "status['saved_count'] == 4" || report_setup_error "4 units were not saved"
write_inputs 20 $(is_control && echo 2020-01-02 || echo 2020-01-01)
touch barrier
wait_for_job
report_job_outcome '$4 == 10 * $3' "come from the replaced files"
