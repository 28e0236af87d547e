#!/bin/bash
# A member has two nodes. On the first, --checkpoint-signal ends a bash wrapper with an EXIT trap between two writes. On the second,
# a process handles the signal by exiting with 0. That counts as the member's answer, and a wrong volume is saved with status 0.
# Promise: CP9 (a checkpoint of several files never mixes two states).
# Expected: the volume 3 of an undisturbed run.
# Cause: NodeState::AddNode lets a node that has written nothing outweigh one whose process has died of the signal.
# CONTROL=1 omits the EXIT trap and the second node's process.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > monitor.sh <<SCRIPT
trap 'exit 0' USR1
touch $barrier_path.monitor
until [ -e $barrier_path ]; do sleep 0.1; done
SCRIPT
cat > model.sh <<SCRIPT
$(is_control || echo "trap 'rm -f forcing.tmp' EXIT")
$(is_control || echo "metacomm-rsh \$(tail -n 1 \$METACOMM_HOST_FILE) exec sh $PWD/monitor.sh &")
echo start >> $PWD/starts.log
[ -e day.rst ] || echo 0 | tee day.rst > volume.rst
for ((day = \$(< day.rst) + 1; day <= 3; ++day)); do
  echo \$((\$(< volume.rst) + 1)) > volume.rst
  [ \$day != 2 ] || until [ -e $barrier_path ]; do touch $barrier_path.waiting; sleep 0.1; done
  echo \$day > day.rst
done
printf %s \$(< volume.rst)
wait
SCRIPT
cat > sites.toml <<TOML
[[site]]
name = "campus"
first_port = $(choose_first_port)
emulate_hosts = { count = 2, cores = 1, memory = "4GiB" }
TOML
write_table 1
start_job --config sites.toml --table table.csv --nodes 2 --checkpoint '*.rst' --checkpoint-signal USR1 -- bash "$PWD/model.sh"
wait_until $hang_timeout test -e barrier.waiting || report_setup_error "the model has not reached its barrier"
is_control || wait_until $hang_timeout test -e barrier.monitor || report_setup_error "the second node runs no process"
wait_until $hang_timeout has_status out "sum(process['role'] == 'worker' for process in status['processes']) == 2" ||
  report_setup_error "the workers do not run"
kill -TERM $(list_pids out "process['role'] == 'worker'")
has_second_start() { (($(wc -l < starts.log) >= 2)); }
wait_until $hang_timeout has_second_start || report_setup_error "the member has not started again"
release_barrier
wait_for_job
report_job_outcome '$4 == 3' "are wrong: $(metacomm export out 2> /dev/null | tail -n 1)"
