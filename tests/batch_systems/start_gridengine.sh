#!/bin/bash
# Starts a private Grid Engine with one host, prints "started", and sleeps. Clients must enter this process's mount
# and UTS namespaces. The queue all.q has 4 slots, and the parallel environments smp and mpi.
#
# Usage: unshare --mount --uts start_gridengine.sh PACKAGE_ROOT
# It needs root, and the variables SGE_ROOT, SGE_CELL, SGE_QMASTER_PORT and SGE_EXECD_PORT.
set -euo pipefail
package_root=$1
host_name=gridhost
programs=/usr/lib/gridengine
shared=/usr/share/gridengine
PATH=$PATH:$programs

wait_until() { until "$@" >/dev/null 2>&1; do sleep 0.1; done; }
# edit_object SHOW_OPTION LOAD_OPTION SED_SCRIPT loads an edited copy of a qconf object.
edit_object() { qconf "$1" | sed -E "$3" >"$SGE_ROOT/object" && qconf "$2" "$SGE_ROOT/object"; }
is_queue_available() { qselect -q all.q && ! qselect -qs u; }

mkdir -p "$SGE_ROOT"/{default/common,spool/qmaster/job_scripts,spool/execd,bin,lib,utilbin}
# The host's address must resolve back to its name.
hostname "$host_name"
echo "127.0.0.1 $host_name localhost" >"$SGE_ROOT/hosts"
mount --bind "$SGE_ROOT/hosts" /etc/hosts
sed 's/^hosts:.*/hosts: files/' /etc/nsswitch.conf >"$SGE_ROOT/nsswitch.conf"
mount --bind "$SGE_ROOT/nsswitch.conf" /etc/nsswitch.conf
# The programs load their spooling library from a fixed path.
mount -t overlay overlay -o "lowerdir=/usr:$package_root/usr" /usr

ln -s "$shared/util" "$SGE_ROOT/util"
for name in bin lib utilbin; do ln -s "$programs" "$SGE_ROOT/$name/$("$shared/util/arch")"; done
echo "$host_name" >"$SGE_ROOT/default/common/act_qmaster"
spool_directories="$SGE_ROOT/default/common;$SGE_ROOT/spool/qmaster"
sed -E -e 's/^(admin_user) .*/\1 none/; s/^(ignore_fqdn) .*/\1 true/' \
  -e 's/^(spooling_method) .*/\1 classic/; s/^(spooling_lib) .*/\1 libspoolc/' \
  -e "s|^(spooling_params) .*|\1 $spool_directories|; s|^(binary_path) .*|\1 $SGE_ROOT/bin|" \
  -e "s|^(qmaster_spool_dir) .*|\1 $SGE_ROOT/spool/qmaster|" \
  "$shared/default-bootstrap" >"$SGE_ROOT/default/common/bootstrap"
# Debian's min_uid refuses root's jobs.
sed -E -e "s|^(execd_spool_dir) .*|\1 $SGE_ROOT/spool/execd|; s/^(min_[ug]id) .*/\1 0/; s|^(mailer) .*|\1 /bin/true|" \
  -e 's/^(load_report_time) .*/\1 00:00:02/; s/ flush_time=/ accounting_flush_time=00:00:00&/' \
  "$shared/default-configuration" >"$SGE_ROOT/configuration"
spoolinit classic libspoolc "$spool_directories" init
spooldefaults configuration "$SGE_ROOT/configuration"
spooldefaults complexes "$shared/util/resources/centry"
spooldefaults usersets "$shared/util/resources/usersets"
spooldefaults managers root

sge_qmaster
wait_until qconf -sh
qconf -as "$host_name"
edit_object -ssconf -Msconf 's/^(schedule_interval) .*/\1 0:0:1/; s/^(schedd_job_info) .*/\1 true/'
for name in smp mpi; do qconf -Ap "$SGE_ROOT/util/resources/pe/$name"; done
# Without load_thresholds, a busy host still starts jobs.
edit_object -sq -Aq "s/^(qname) .*/\1 all.q/; s/^(hostlist) .*/\1 $host_name/; s/^(slots) .*/\1 4/
  s/^(pe_list) .*/\1 smp mpi/; s/^(load_thresholds) .*/\1 NONE/; s|^(shell) .*|\1 /bin/sh|"
sge_execd
wait_until is_queue_available
echo started
exec sleep infinity
