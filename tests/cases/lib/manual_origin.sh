# Preamble of the cases in which the replicas of a manual site have finished a job, and its origin has a new disk.
# It sets the array `options` to --adopt in a control.
source "$(dirname "${BASH_SOURCE[0]}")/hosts.sh"

start_replica_nodes() {
  start_node 127.0.0.2
  start_node 127.0.0.3
}
# Their ports are 9040 and 9041, and 0A is the state LISTEN.
are_replicas_listening() { (($(grep -cE ':235[01] 0+:0000 0A' /proc/net/tcp) == 2)); }

compile_held_model
write_site manual 127.0.0.{2,3}
program=("$work_directory/model" 100 1 200)
start_replica_nodes
start_node 127.0.0.1
finish_job_without_origin --allow-outdated
# No other holder answers a stopped replica of a manual site.
! run_on_host 127.0.0.3 metacomm export "$output_directory" > /dev/null 2> export.log && grep -q -e --allow-outdated export.log ||
  report_failure "the export of an unconfirmed replica is not refused"
rm -rf disks/127.0.0.1/home/out
restore_host 127.0.0.1
options=()
! is_control || options=(--adopt)
