#!/bin/bash
# The cells name rain/current/N.txt, where rain/current is a link to rain/v1. During the run, the user regenerates those
# files.
# Expected: a nonzero status.
# CONTROL=1 makes rain/current a directory.
source "$(dirname "$0")/../../lib/serial.sh"

write_rain() { for x in $(seq 12); do echo "$1" > "rain/current/$x.txt"; done; }
mkdir -p rain/v1
if [ -n "${CONTROL:-}" ]; then mkdir rain/current; else ln -s v1 rain/current; fi
write_rain 1
(echo x,rain_file; seq 12 | sed 's|.*|&,rain/current/&.txt|') > table.csv
cat > run.sh <<SCRIPT
cat \$2 > flow.txt
[ \$1 -le 4 ] || until [ -e $PWD/continue ]; do sleep 0.1; done
SCRIPT
printf '%s\n' 'order = "id"' '[[site]]' 'name = "home"' 'workers = 1' > sites.toml
timeout -k 5 $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv --output-column flow=flow.txt \
  --discard-stdout -- sh -e run.sh '{x}' '{rain_file}' 2> stderr &
run_pid=$!
wait_for_saved_count out 2
sleep 3
write_rain 2
touch continue
wait $run_pid
exit_status=$?
report_job_outcome '$5 == 1' "have the new rain, and the others the old"
