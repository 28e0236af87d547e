#!/bin/bash
# Promise: a site that is cut off computes for site_autonomy, also if the master's whole site is lost
# (docs/fault-tolerance.md), and agents outlive their ssh connections (docs/internals/launcher.md).
# Trigger: the ssh connection to a Slurm site's submit_host is down for over 30 s, as in a cut or while the master's
# host is down. The agent there then releases the allocation, kills its running members, and stops the site's gateways.
# An ssh site goes on. In this case only ssh is lost: the master and the links stay up.
source "$(dirname "$0")/../../lib/clusters.sh"
start_slurm

cat > mock_ssh <<SCRIPT
#!/bin/sh
test ! -e "$work_directory/ssh_is_down" || exit 255
echo \$\$ >> "$work_directory/ssh_pids"
for command; do :; done
exec sh -c "\$command"
SCRIPT
chmod +x mock_ssh
write_slurm_sites
sed -i "s|^slurm = { |ssh_command = [\"$work_directory/mock_ssh\"]\nslurm = { submit_host = \"127.0.0.1\", |" sites.toml
write_table 1000
metacomm run --quiet --config sites.toml --output out --table table.csv -- sh -c 'sleep 1; printf {x}' > run.log 2>&1 &
wait_for_saved_count out 4
job_id=$(squeue -h -o %i --states=RUNNING)
[ -n "$job_id" ] || report_setup_error "no allocation is running"

if [ -z "${CONTROL:-}" ]; then
  touch ssh_is_down
  # A connection is the shell and its relay. The agent's daemon survives them, as it does with a real sshd.
  for pid in $(cat ssh_pids); do
    kill -KILL $(ps -o pid=,args= -p "$pid" --ppid "$pid" | awk '!/ --daemon / { print $1 }') 2> /dev/null
  done
fi
start_seconds=$SECONDS
has_lost_allocation() { [ -z "$(squeue -h -o %i --states=RUNNING)" ]; }
wait_until 50 has_lost_allocation
is_kept=$?
elapsed_seconds=$((SECONDS - start_seconds))
rm -f ssh_is_down
((is_kept)) || report_failure "allocation $job_id, with a limit of 10 min and units left, was released $elapsed_seconds s after the loss of ssh"
report_pass "the allocation runs after $elapsed_seconds s"
