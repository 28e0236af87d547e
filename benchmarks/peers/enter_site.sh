#!/bin/sh
# Runs a shell command in a site's network namespace, with the site's name as the host name and with name
# resolution confined to the namespace. Also serves as Open MPI's launch agent.
# usage: SITE_PREFIX=... SITE_SLOWDOWNS="1 2 1" TMPDIR=... enter_site.sh SITE COMMAND...
set -eu
site=$1
shift
case $site in
x86) export SITE_INDEX=0 ;;
legacy) export SITE_INDEX=1 ;;
arm) export SITE_INDEX=2 ;;
*)
  echo "enter_site.sh: SITE must be x86, legacy or arm, got '$site'" >&2
  exit 2
  ;;
esac
WORKLOAD_SLOWDOWN=$(echo "$SITE_SLOWDOWNS" | cut -d ' ' -f $((SITE_INDEX + 1)))
export WORKLOAD_SLOWDOWN
exec ip netns exec "$SITE_PREFIX-$site" unshare --uts sh -ec "
  hostname $site
  mount --bind \"\$TMPDIR/hosts\" /etc/hosts
  mount --bind \"\$TMPDIR/resolv.conf\" /etc/resolv.conf
  $*"
