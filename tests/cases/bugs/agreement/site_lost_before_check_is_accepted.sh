#!/bin/bash
# One site has an outdated data file, which changes its results tenfold. Its host is lost after it has saved a result,
# and before it has repeated the reference unit.
# Expected: every result is that of the master's data, or the job has a nonzero status.
# CONTROL=1 gives both sites the same data.
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model '[ $METACOMM_SITE = home ] || [ $2 != 1 ] || sleep 50; printf $(($(cat "$1") * $2))'
sed -i "1a until metacomm export $PWD/out 2> /dev/null | grep -q ,saved,; do sleep 0.2; done < /dev/null" mock_ssh
echo 10 > scale.txt
echo $(is_control && echo 10 || echo 1) > away_project/scale.txt
declare_paths site_files scale.txt
start_job --config sites.toml --table table.csv -- sh model.sh scale.txt {x}
wait_until $hang_timeout has_ended_or_saved_at_all_sites || report_setup_error "a site has saved no result within $hang_timeout s"
sed -i '1a exit 255' mock_ssh
read -ra site_pids <<< "$(list_pids out "process['site'] == 'away'")"
# Their agent would restart them.
read -r gateway_pid _ <<< "$(list_pids out "process['site'] == 'away' and process['role'] == 'gateway'")"
agent_pid=$(ps -o ppid= -p "$gateway_pid")
[[ $(ps -o args= -p $agent_pid) == *metacomm* ]] || report_setup_error "site away has no agent"
kill -KILL $agent_pid "${site_pids[@]}" 2> /dev/null
release_barrier
wait_for_job
report_job_outcome '$4 == 10 * $3' "come from the other site's scale.txt"
