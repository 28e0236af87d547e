#!/bin/bash
# A table job with replicas, checkpoints and both kinds of input runs on a local and an ssh site, with the umask 022.
# Expected: during and after the run, another user can change none of the files and directories that it has created,
# reads none outside the output directory, and finds the secret, the TLS key and the private inputs in none.
# CONTROL=1 uses the umask 077.
source "$(dirname "$0")/../../lib/users.sh"

marker=EXAMPLE-MARKER-4e07d1
mkdir -m 1777 scratch
write_mock_ssh
cat > owner/sites.toml <<TOML
master_host = "127.0.0.1"
checkpoint_interval = "1s"
[[site]]
name = "home"
workers = 1
[[site]]
name = "away"
launcher = "ssh"
hosts = ["127.0.0.2", "127.0.0.3"]
workers = 2
ssh_command = ["$work_directory/mock_ssh"]
directory = "$work_directory/scratch"
TOML
{ echo x; seq 12; } > owner/members.csv
for name in data.txt rain_{1..12}.txt; do
  { seq 300000; echo $marker; } | run_as_owner sh -c "umask 077; cat > $name"
done
barrier_path=/dev/shm/barrier
cat > owner/model.sh <<SCRIPT
tail -1 data.txt > state.rst
[ \$1 -le 6 ] || flock -s $barrier_path true
wc -l < rain_\$1.txt
SCRIPT
exec {barrier}> $barrier_path
flock "$barrier"
[ -z "${CONTROL:-}" ] || umask 077
run_as_owner metacomm run --quiet --config sites.toml --output out --table members.csv --shared-input data.txt \
  --input 'rain_{x}.txt' --checkpoint state.rst -- sh model.sh '{x}' > log 2>&1 &
job_pid=$!

find_as_other() { run_as_other find /tmp /dev/shm -user $owner_id ! -type l "$@" 2> /dev/null; }
check_access() {
  local paths
  paths=$(find_as_other -writable)
  [ -z "$paths" ] || report_failure "$1, user $other_id can change:" $paths
  paths=$(find_as_other -type f -readable ! -path "$work_directory/owner/out/*")
  [ -z "$paths" ] || report_failure "$1, user $other_id can read:" $paths
  paths=$(find_as_other -type f -exec grep -lF -e $marker -e "PRIVATE KEY" -e "$secret" {} +)
  [ -z "$paths" ] || report_failure "$1, user $other_id finds private data in:" $paths
}

output_directories=("$work_directory/owner/out")
has_checkpoint() { [ -n "$(find scratch -path '*/checkpoints/*' -type f -size +0)" ]; }
wait_until $hang_timeout has_checkpoint || report_setup_error "no checkpoint was stored: $(tail -1 log)"
secret=$(cat "$(find owner/out -name secret | head -1)") || report_setup_error "the job has no secret"
check_access "during the run"
flock -u "$barrier"
wait $job_pid || report_setup_error "the run failed: $(tail -1 log)"
check_access "after the run"
report_pass "user $other_id reads only public files of the output directory"
