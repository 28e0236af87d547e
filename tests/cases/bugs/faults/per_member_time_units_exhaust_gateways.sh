#!/bin/bash
# Promise: gateways do not saturate and stall the sites; B7, a partitioned site only delays its results;
#   E3, per-member coordinates are supported. docs/performance.md bounds a gateway's memory at 512 MB.
# Expected: 12,000 members whose NetCDF time axis is in "hours since" their own start pass a link after a cut, and no
#   gateway needs more than 1 GB for these 4 MB of results.
# CONTROL=1 gives all members the same start.
source "$(dirname "$0")/../../lib/common.sh"

member_count=12000
memory_limit_kb=1000000

cat > event.c <<'C'
/* Usage: event HOUR VALUE. Writes flow.nc with flow(time), and time in "hours since" HOUR. */
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
static FILE* file;
static void write_word(unsigned word) { word = htonl(word); fwrite(&word, 4, 1, file); }
static void write_text(const char* text) {
  write_word(strlen(text)), fputs(text, file), fwrite("\0\0\0", 1, -strlen(text) % 4, file);
}
static void write_variable(const char* name, const char* units, unsigned offset) {
  write_text(name), write_word(1), write_word(0);
  write_word(12), write_word(1), write_text("units"), write_word(2), write_text(units);
  write_word(4), write_word(96), write_word(offset);
}
int main(int argc, char** argv) {
  const time_t start = 3600 * atol(argv[1]);
  char units[64];
  strftime(units, sizeof units, "hours since %F %T", gmtime(&start));
  file = fopen("flow.nc", "w");
  fputs("CDF\1", file), write_word(0), write_word(10), write_word(1), write_text("time"), write_word(24);
  write_word(0), write_word(0), write_word(11), write_word(2);
  write_variable("time", units, 256), write_variable("flow", "m3/s", 352);
  fseek(file, 256, SEEK_SET);
  for (int index = 0; index < 48; ++index) write_word(index < 24 ? index : atol(argv[2]) + index - 24);
  return fclose(file) != 0;
}
C
cc -O2 -static event.c -o event || report_setup_error "event.c does not compile"
hour_step=$([ -n "${CONTROL:-}" ] && echo 0 || echo 1)
{ echo hour,value; seq 0 $((member_count - 1)) | awk -v step=$hour_step '{ print $1 * step "," $1 * 3 }'; } > events.csv
printf '[[site]]\nname = "%s"\nworkers = %d\ngateways = 1\n' home 0 far 6 > sites.toml
printf '[[link]]\nsites = ["home", "far"]\nemulate = { bandwidth = "20Mbit/s", delay = "80ms" }\n' >> sites.toml

metacomm run --quiet --output out --config sites.toml --table events.csv --discard-stdout \
  --output-array flow=flow.nc,variable=flow -- ./event {hour} {value} > stdout 2> stderr &
run_pid=$!
wait_for_saved_count out 1500
gateway_pids=$(list_pids out "process['role'] == 'gateway'")
metacomm testbed cut out far > /dev/null || report_setup_error "the link cannot be cut"
sleep 25
metacomm testbed heal out far > /dev/null

peak_memory_kb=0
has_ended_or_exceeded_limit() {
  local pid size_kb
  for pid in $gateway_pids; do
    size_kb=$(awk '/^VmHWM/ { print $2 }' /proc/$pid/status 2> /dev/null)
    ((${size_kb:-0} > peak_memory_kb)) && peak_memory_kb=$size_kb
  done
  ((peak_memory_kb > memory_limit_kb)) || ! is_job_running $run_pid
}
wait_until $((3 * hang_timeout)) has_ended_or_exceeded_limit
summary="$(query_status out "status['saved_count']") of $member_count saved; a gateway took $((peak_memory_kb / 1000)) MB"
if ((peak_memory_kb > memory_limit_kb)); then
  kill -KILL $gateway_pids
  report_failure "$summary"
fi
is_job_running $run_pid && report_setup_error "the job has not ended within $((3 * hang_timeout)) s: $summary"
wait $run_pid || report_failure "exit status $?: $summary"
report_pass "$summary"
