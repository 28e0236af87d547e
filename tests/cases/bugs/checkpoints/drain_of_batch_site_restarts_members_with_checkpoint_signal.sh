#!/bin/bash
# A member with --checkpoint-signal runs at a batch site, which is drained. The member gets its signal at once, and stops. Its
# checkpoint stays at the drained site, so the other site starts it again at day 0, and all of its work is lost.
# Promise DR1: `drain` lets running units finish, and no running unit is lost.
# Expected: the member finishes at the drained site, or continues from its checkpoint.
# Cause: AllocationRunner::SendDirective releases an allocation with StopStage::kDraining, which sends SIGTERM to its workers.
# CheckpointSession::IsHostEnding takes that for the batch system's signal.
# CONTROL=1 leaves out --checkpoint-signal.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.sh <<SCRIPT
#!/bin/bash
trap 'echo \$day > state.rst; exit' USR1
day=0
[ ! -e state.rst ] || day=\$(cat state.rst)
echo "\$1 \$day \$METACOMM_SITE" >> /proc/$$/cwd/starts.log
until [ -e $barrier_path ]; do sleep 0.1; ((++day)); done
echo \$1
SCRIPT
chmod +x model.sh
cat > sites.toml <<TOML
[[site]]
name = "home"
workers = 1
[[site]]
name = "campus"
first_port = $(choose_first_port)
emulate_hosts = { count = 1, cores = 1, memory = "4GiB" }
emulate_batch = { hosts_per_allocation = 1 }
TOML
write_table 4
options=(--checkpoint state.rst)
is_control || options+=(--checkpoint-signal USR1)
start_job --config sites.toml --table table.csv "${options[@]}" -- "$PWD/model.sh" '{x}'
wait_until $hang_timeout grep -qs campus starts.log || report_setup_error "no member has started at campus"
row=$(awk '$3 == "campus" { print $1; exit }' starts.log)
metacomm drain out --site campus > /dev/null || report_setup_error "drain failed"
# The member needs 15 s more.
wait_until 15 has_status out "status['sites'][1]['drain'] == 'drained'"
release_barrier
wait_for_job
require_success "the run"
starts=$(awk -v row="$row" '$1 == row { printf "%sday %d at %s", count++ ? ", " : "", $2, $3 }' starts.log)
(($(grep -c "^$row 0 " starts.log) == 1)) || report_failure "the running member began again: $starts"
report_pass "the member began once: $starts"
