# Preamble of the cluster cases, with their fixtures: a private Slurm cluster and a private sshd on loopback.
# The fixtures require root. Their daemons are background jobs of the case, so they are terminated at its exit.
[ -v work_directory ] || source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
PATH=$PATH:/usr/sbin
# Without a configuration file, any Slurm command looks for a controller in DNS. Inherited variables could select
# another cluster or allocation.
unset "${!SLURM_@}"
export SLURM_CONF=$work_directory/slurm/slurm.conf

require_commands() {
  local name
  for name; do command -v "$name" > /dev/null || report_setup_error "$name is not in PATH"; done
}

# write_table ROW_COUNT writes ./table.csv, whose column x counts from 1.
write_table() { (echo x; seq "$1") > table.csv; }

# has_expected_results ROW_COUNT succeeds if ./out verifies, and each member's standard output is its cell.
has_expected_results() {
  metacomm verify out > /dev/null 2>&1 &&
    [ "$(metacomm export out 2> /dev/null | awk -F, '$2 == "saved" && $3 == $4' | wc -l)" = "$1" ]
}

# start_slurm starts a cluster of two nodes with two processors each.
start_slurm() {
  require_commands munged slurmctld slurmd srun sinfo squeue scancel
  [ "$(id -u)" = 0 ] || report_setup_error "the Slurm fixture requires root"
  local directory=$work_directory/slurm host=$(hostname -s) port=$(choose_first_port) node
  mkdir "$directory"
  cat > "$SLURM_CONF" <<CONFIGURATION
ClusterName=test
SlurmctldHost=$host(127.0.0.1)
SlurmctldPort=$port
SlurmUser=root
SlurmdUser=root
AuthInfo=socket=$directory/munge
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
StateSaveLocation=$directory/state
SlurmdSpoolDir=$directory/%n
SlurmctldPidFile=$directory/slurmctld.pid
SlurmdPidFile=$directory/%n.pid
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=sched_interval=1,sched_min_interval=0
NodeName=DEFAULT CPUs=2
NodeName=node1 NodeHostname=$host NodeAddr=127.0.0.1 Port=$((port + 1))
NodeName=node2 NodeHostname=$host NodeAddr=127.0.0.1 Port=$((port + 2))
PartitionName=batch Nodes=ALL Default=YES
CONFIGURATION
  echo CgroupPlugin=cgroup/v1 > "$directory/cgroup.conf"
  (umask 077; head -c 128 /dev/urandom > "$directory/munge.key")
  munged --foreground --force --socket="$directory/munge" --key-file="$directory/munge.key" \
    --pid-file="$directory/munge.pid" --seed-file="$directory/munge.seed" > "$directory/munge.log" 2>&1 &
  wait_until $hang_timeout test -S "$directory/munge" || report_setup_error "munged did not start"
  slurmctld -D -i > "$directory/slurmctld.log" 2>&1 &
  for node in node1 node2; do slurmd -D -N $node > "$directory/$node.log" 2>&1 & done
  wait_until $hang_timeout has_idle_slurm_nodes || report_setup_error "the Slurm nodes did not become idle"
  trap 'cancel_slurm_jobs > /dev/null 2>&1; finish_case' EXIT
}
has_idle_slurm_nodes() { [ "$(sinfo -h -o '%D %t' 2> /dev/null)" = "2 idle" ]; }
# Ignores completing jobs, which have been released.
has_no_slurm_jobs() {
  local job_ids
  job_ids=$(squeue -h -o %i --states=PENDING,CONFIGURING,RUNNING,SUSPENDED) && [ -z "$job_ids" ]
}
# Prints the ids of this cluster's slurmstepd processes, which are not children of the case.
list_step_daemons() {
  local pid
  for pid in $(ps -o pid= -C slurmstepd); do
    ! grep -qsxzF "SLURM_CONF=$SLURM_CONF" "/proc/$pid/environ" || echo "$pid"
  done
}
has_no_step_daemons() { [ -z "$(list_step_daemons)" ]; }
# A slurmstepd outlives its slurmd, and waits for minutes if its srun was killed.
cancel_slurm_jobs() {
  timeout -k 1 15 metacomm cancel "$work_directory/out"
  scancel --partition=batch
  wait_until 3 has_no_step_daemons || kill -KILL $(list_step_daemons)
}

# write_slurm_sites writes ./sites.toml, in which the only workers are two on one Slurm node.
write_slurm_sites() {
  cat > sites.toml <<TOML
[[site]]
name = "home"
workers = 0

[[site]]
name = "batch"
launcher = "slurm"
workers = 2
address = "127.0.0.1"
first_port = $(choose_first_port)
directory = "$work_directory/batch"
slurm = { nodes = 1, options = ["--time=10"] }
TOML
}

# start_sshd CONFIGURATION_LINE... starts an sshd that logs to ./ssh/sshd.log, and writes ./ssh/config for its clients.
start_sshd() {
  require_commands sshd ssh ssh-keygen
  [ "$(id -u)" = 0 ] || report_setup_error "the sshd fixture requires root"
  local directory=$work_directory/ssh port=$(choose_first_port) name
  mkdir -p "$directory" /run/sshd
  for name in host_key user_key; do ssh-keygen -q -t ed25519 -N '' -f "$directory/$name"; done
  printf '%s\n' "ListenAddress 127.0.0.1:$port" "HostKey $directory/host_key" "PidFile none" "StrictModes no" \
    "UsePAM no" "LogLevel VERBOSE" "SetEnv HOME=$directory" "$@" > "$directory/sshd_config"
  echo "server $(cat "$directory/host_key.pub")" > "$directory/known_hosts"
  printf '%s\n' "Port $port" "IdentityFile $directory/user_key" "IdentitiesOnly yes" "IdentityAgent none" \
    "HostKeyAlias server" "UserKnownHostsFile $directory/known_hosts" > "$directory/config"
  "$(command -v sshd)" -D -e -f "$directory/sshd_config" 2> "$directory/sshd.log" &
  wait_until $hang_timeout grep -qs 'Server listening' "$directory/sshd.log" || report_setup_error "sshd did not start"
}
