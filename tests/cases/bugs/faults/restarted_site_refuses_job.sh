#!/bin/bash
# Site s1 of three has saved results. Its agent is killed, as by a reboot, and for 8 s its program cannot start, as
# while a file system is not mounted yet.
# Expected: a warning, and all 600 units are saved.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/api_checkpoints.sh"

compile_stepping_model
cat > start.sh <<'SCRIPT'
#!/bin/sh
if [ "$METACOMM_SITE" = s1 ] && [ -e unavailable ]; then echo "the model's directory is not mounted" >&2; exit 1; fi
exec "$@"
SCRIPT
chmod +x start.sh
write_three_sites 2 2 2
timeout $hang_timeout metacomm run --quiet --config sites.toml --output out -- ./start.sh ./model 600 4 2> stderr &
run_pid=$!
wait_for_saved_count out 150
worker_pids=($(list_pids out "process['role'] == 'worker' and process['site'] == 's1'"))
agent_pid=$(awk '$1 == "PPid:" { print $2 }' "/proc/${worker_pids[0]}/status")
grep -qa agent "/proc/$agent_pid/cmdline" || report_setup_error "the parent of a worker is not an agent"
touch unavailable
if ((${CONTROL:-0})); then kill -KILL "${worker_pids[@]}"; else kill -KILL "$agent_pid"; fi
sleep 8
rm unavailable
wait $run_pid
exit_status=$?

summary="exit status $exit_status; $(query_status out "'state {state}, saved_count {saved_count}'.format(**status)") of 600"
((exit_status == 0)) && report_pass "$summary"
report_failure "$summary"
