#!/bin/bash
# A study has a stage of one-core members, and a stage whose members need all four cores of the host. The first attempt of one small member
# hangs. A large member reserves the host, so no other member starts. Three workers are idle for ever, and none runs a copy of the hung member.
# Promises: S9 (an idle worker runs a copy of a hung unit), RS4 (neither large nor small members starve).
# Expected: status 0.
# Cause: HostPacker::ListEntries (src/ensemble/site/host_packer.cc) offers no copy while any unit is queued, although the queued units wait for
# the hung one's core. ReserveHosts keeps the host for them without a limit.
# CONTROL=1 gives the large members three cores, so that they fit beside the hung one.
# Expected failure: open
source "$(dirname "$0")/../../lib/single_host.sh"

cat > sites.toml <<'TOML'
[[site]]
name = "home"
emulate_hosts = { count = 1, cores = 4, memory = "16GiB", gpus = 0 }
TOML
write_table 12
cat > model.sh <<SCRIPT
if [ \$1 = 2 ] && mkdir /proc/$$/cwd/has_hung; then sleep 1000; fi
sleep 0.2
echo \$1
SCRIPT
cat > study.toml <<STUDY
table = "table.csv"
[[stage]]
name = "runoff"
command = ["sh", "model.sh", "{x}"]
output_column = ["peak=-,shape=scalar"]
[[stage]]
name = "flood"
command = ["echo", "{runoff.peak}"]
cores = $(is_control && echo 3 || echo 4)
STUDY
start_job --config sites.toml --study study.toml
wait_until $hang_timeout test -d has_hung || report_setup_error "no member has hung: $(tail -n 1 stderr)"
has_made_progress() { ! is_job_running $job_pid || has_status out "status['saved_count'] > $1"; }
while is_job_running $job_pid; do
  saved_count=$(query_status out "status['saved_count']")
  # A copy is due after a few unit times of 0.2 s.
  wait_until 60 has_made_progress "${saved_count:-0}" || report_failure "$saved_count of 24 members are saved, and no other for 60 s"
done
wait_for_job
require_success "the study"
report_pass "the study is complete"
