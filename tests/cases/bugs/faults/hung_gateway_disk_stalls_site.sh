#!/bin/bash
# Every sync of the gateways on a site's login host blocks, as on a file server that has stopped answering. The master
# stays connected. A healthy node then replaces another, and needs the shared input.
# Expected: all members are saved while the disk hangs.
# CONTROL=1 has no fault.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > hung_sync.c <<'C'
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_file(long call_number, int descriptor) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/gateways/away-") && gettid() != getpid()) {
    while (access(HANG_PATH, F_OK) == 0) usleep(20000);
  }
  return syscall(call_number, descriptor);
}
int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
C
cc -O2 -shared -fPIC -DHANG_PATH="\"$PWD/hang\"" hung_sync.c -o hung_sync.so || report_setup_error "hung_sync.c does not compile"
release_resources() { rm -f "$work_directory/hang"; }
write_ssh_site "command_prefix = [\"env\", \"LD_PRELOAD=$PWD/hung_sync.so\"]"
sed -i 's/workers = 1/workers = 0/' sites.toml
head -c 20000000 /dev/urandom > terrain.bin
write_table 80
timeout -k 5 $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv --shared-input terrain.bin \
  -- sh -c 'sleep 0.2; wc -c < terrain.bin' > stdout 2> stderr &
has_two_copies() { (($(find site_directory -path '*/gateways/*/shared-inputs/*' -size +19000k 2> /dev/null | wc -l) == 2)); }
wait_until $hang_timeout has_two_copies || report_setup_error "the gateways have not fetched terrain.bin"
start_workers() { metacomm worker --job out --site away --count 2 --directory "$PWD/$1" -- $(cat out/table_program) > $1.log 2>&1 & }
start_workers first_node
first_node_pid=$!
wait_for_saved_count out 4
is_control || touch hang
sleep 2
kill $first_node_pid
start_workers second_node
wait_until $hang_timeout has_status out "status['saved_count'] == 80" && report_pass "all members were saved after $SECONDS s"
summary=$(query_status out "status['saved_count'], 'of 80 members are saved after $hang_timeout s; the state is', status['state'], status['message']")
rm -f hang
wait_until 20 has_status out "status['saved_count'] == 80" || report_setup_error "the job has not recovered with its disk: $summary"
report_failure "$summary"
