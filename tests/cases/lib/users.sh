# Preamble of the cases with two users. It needs root, unshare, setpriv and ip, and replaces the usual preamble.
# The case runs in its own network, mount and pid namespaces, with an empty /tmp and /dev/shm. The users are two numeric
# ids without accounts. Their home directories are ./owner and ./other.
if [ -z "${IS_IN_NAMESPACES:-}" ]; then
  [ $EUID = 0 ] || { echo "SETUP ERROR: the case needs root, to use two user ids"; exit 2; }
  IS_IN_NAMESPACES=1 exec unshare --net --mount --pid --fork --mount-proc --kill-child bash "$(realpath "$0")"
fi
# Installations and scripts below /tmp stay visible in the private /tmp.
mount_private_directories() {
  local path entry
  mount -t tmpfs tmpfs /dev/shm && mkdir /dev/shm/new_tmp && mount -t tmpfs -o mode=1777 tmpfs /dev/shm/new_tmp || return
  for path in "$(command -v metacomm)" "$(command -v python3)" "$0"; do
    entry=$(realpath "$path" | cut -d/ -f1-3)
    [[ $entry == /tmp/* && ! -e /dev/shm/new_tmp/${entry#/tmp/} ]] || continue
    mkdir "/dev/shm/new_tmp/${entry#/tmp/}" && mount --rbind "$entry" "/dev/shm/new_tmp/${entry#/tmp/}" || return
  done
  mount --rbind /dev/shm/new_tmp /tmp && umount --lazy /dev/shm/new_tmp && rmdir /dev/shm/new_tmp
}
mount_private_directories && ip link set lo up || { echo "SETUP ERROR: mount or ip failed"; exit 2; }
unset TMPDIR
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
# The exit of the case ends every process in its pid namespace.
stop_processes() { :; }

umask 022
owner_id=61001
other_id=61002
chmod 755 "$work_directory"
install -d -o $owner_id -g $owner_id owner
install -d -o $other_id -g $other_id other

# run_as_user USER_ID HOME_DIRECTORY COMMAND... runs COMMAND in HOME_DIRECTORY with a minimal environment.
run_as_user() {
  env -i -C "$2" PATH="$PATH" HOME="$2" setpriv --reuid "$1" --regid "$1" --clear-groups "${@:3}"
}
run_as_owner() { run_as_user $owner_id "$work_directory/owner" "$@"; }
run_as_other() { run_as_user $other_id "$work_directory/other" "$@"; }
run_as_owner metacomm --version > /dev/null || report_setup_error "user $owner_id cannot execute metacomm"
