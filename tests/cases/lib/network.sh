# Preamble of the cases with several hosts and real ssh. It needs root, unshare, ip and sshd, and replaces the usual preamble.
# The case runs in its own network, mount and pid namespaces, as the host 10.9.0.1. Each other host is a network namespace
# on one bridge, with its own sshd.
if [ -z "${IS_IN_NAMESPACES:-}" ] && [ $EUID = 0 ]; then
  IS_IN_NAMESPACES=1 exec unshare --net --mount --pid --fork --mount-proc --kill-child bash "$0"
fi
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
[ $EUID = 0 ] || report_setup_error "the case requires root"
PATH=$PATH:/usr/sbin
command -v sshd > /dev/null || report_setup_error "sshd is not in PATH"
# The exit of the case ends every process in its pid namespace.
stop_processes() { :; }

{ mount -t tmpfs tmpfs /run && mkdir /run/sshd && ip link set lo up && ip link add bridge0 type bridge &&
  ip address add 10.9.0.1/24 dev bridge0 && ip link set bridge0 up; } || report_setup_error "the bridge cannot be created"
mkdir ssh
for name in host_key user_key; do ssh-keygen -q -t ed25519 -N '' -f "ssh/$name"; done
printf '%s\n' "HostKey $PWD/ssh/host_key" "AuthorizedKeysFile $PWD/ssh/user_key.pub" "PidFile none" "StrictModes no" \
  "UsePAM no" "UseDNS no" "SetEnv HOME=$PWD/ssh" > ssh/sshd_config
echo "server $(cat ssh/host_key.pub)" > ssh/known_hosts
printf '%s\n' "IdentityFile $PWD/ssh/user_key" "IdentitiesOnly yes" "IdentityAgent none" "HostKeyAlias server" \
  "UserKnownHostsFile $PWD/ssh/known_hosts" > ssh/config

# add_host NUMBER creates the host 10.9.0.NUMBER.
add_host() {
  { ip netns add "host$1" && ip link add "port$1" type veth peer name eth0 netns "host$1" &&
    ip link set "port$1" master bridge0 up && ip -n "host$1" address add "10.9.0.$1/24" dev eth0 &&
    ip -n "host$1" link set eth0 up && ip -n "host$1" link set lo up; } || report_setup_error "host $1 cannot be created"
  (ip netns exec "host$1" "$(command -v sshd)" -D -e -f "$PWD/ssh/sshd_config" 2> "ssh/sshd$1.log" &)
  wait_until $hang_timeout grep -qs 'Server listening' "ssh/sshd$1.log" || report_setup_error "the sshd of host $1 did not start"
}
# cut_off_host NUMBER and reconnect_host NUMBER start and end the loss of all its packets.
cut_off_host() { ip link set "port$1" nomaster; }
reconnect_host() { ip link set "port$1" master bridge0; }

# write_two_sites SETTING... writes ./sites.toml: rank 0 on this host, and an ssh site with one line per SETTING.
write_two_sites() {
  cat > sites.toml <<TOML
reissue_timeout = "${reissue_timeout:-30s}"
[[site]]
name = "home"
workers = 0
address = "10.9.0.1"
first_port = 9100
[[site]]
name = "away"
launcher = "ssh"
directory = "$work_directory/site_directory"
first_port = 9000
TOML
  printf '%s\n' "$@" >> sites.toml
}
# start_job SECONDS PROGRAM... runs the job in the background, and finish_job waits for it and sets exit_status.
start_job() {
  timeout -k 5 "$1" metacomm run --quiet --config sites.toml --output out -- "${@:2}" > stdout 2> stderr &
  job_pid=$!
}
finish_job() { wait $job_pid; exit_status=$?; }
