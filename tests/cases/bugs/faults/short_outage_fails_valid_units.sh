#!/bin/bash
# With max_attempts = 1, a file server is away for 1 s. Every member that needs it in that time fails, and each worker's
# next member succeeds.
# Expected: status 0, and every member is saved.
# CONTROL=1 has the default max_attempts.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir server
echo 'sleep 1; cd "$1" && printf %s "$2"' > model.sh
write_table 32
write_local_site 4 "$(is_control || echo 'max_attempts = 1')"
start_job --config sites.toml --table table.csv -- sh model.sh "$PWD/server/." {x}
wait_for_saved_count out 4
mv server unmounted_server && sleep 1 && mv unmounted_server server
wait_for_job
((exit_status == 0)) || report_failure "exit status $exit_status; $(query_status out "status['failed_count']") of 32 valid members have failed"
report_job_outcome '$4 == $3' "are wrong"
