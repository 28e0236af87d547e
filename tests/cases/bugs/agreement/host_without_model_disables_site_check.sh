#!/bin/bash
# An ssh site has a variable that doubles every result, and one of its two hosts lacks the model.
# Expected: the other host is checked, and the run ends with status 2.
# CONTROL=1 gives both hosts the model.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
sed -i 's/^\[\[site\]\]/&\nname = "home"\nworkers = 1\naddress = "127.0.0.1"\n&/' sites.toml
echo 'command_prefix = ["env", "SCALE=2"]' >> sites.toml
sed -i '1i live_variables = ["SCALE"]' sites.toml
(echo x; seq 60) > table.csv
# A member takes 1 s longer until the ssh site has saved a result. The observer ignores paths below /proc.
cat > model.sh <<SCRIPT
#!/bin/sh
sleep 0.2
[ -e /proc/$$/cwd/barrier ] || sleep 1
printf \$((\$1 * \${SCALE:-1}))
SCRIPT
chmod +x model.sh
for host in 127.0.0.{1,2} ${CONTROL:+127.0.0.3}; do cp model.sh "disks/$host/home/"; done

run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
  --table "$work_directory/table.csv" -- ./model.sh '{x}' 2> stderr &
job_pid=$!
has_ended_or_saved_at_ssh_site() {
  ! is_job_running $job_pid || has_origin_status out "status['sites'][1]['saved_count']"
}
wait_until $hang_timeout has_ended_or_saved_at_ssh_site
touch barrier
wait $job_pid
exit_status=$?
((exit_status == 2)) && grep -q 'does not reproduce' stderr && report_pass "the site is refused"
wrong_count=$(count_saved_rows "$origin_home/out" '$4 != $3')
((wrong_count > 0)) || report_setup_error "exit status $exit_status, and the ssh site has saved nothing"
report_failure "exit status $exit_status, with $wrong_count of 60 results doubled: $(tail -n 1 stderr)"
