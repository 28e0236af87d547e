#!/bin/bash
# A Monte Carlo model seeds itself, takes 5 s, and reports for each of 40 levees whether it has failed. Both sites have
# the same script. Only their environment variables differ, as at any ssh site.
# Expected: status 0, as in release 0.3.0.
# CONTROL=1 lets a member take 0.1 s.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > model.c <<'C'
#include <stdio.h>
#include <sys/random.h>
#include <unistd.h>
int main(void) {
  unsigned char bytes[40];
  if (getrandom(bytes, sizeof bytes, 0) != sizeof bytes) return 1;
  usleep(MICROSECONDS);
  for (int index = 0; index < 40; ++index) printf("%d%c", bytes[index] % 2, index < 39 ? ' ' : '\n');
}
C
cc -DMICROSECONDS="$(is_control && echo 100000 || echo 5200000)" model.c -o model
outputs=()
for index in $(seq 40); do outputs+=(--output-column "levee_$index=-,column=$index,shape=scalar"); done
write_ssh_site
write_table "$(is_control && echo 100 || echo 6)"
run_job $hang_timeout --config sites.toml --table table.csv "${outputs[@]}" --discard-stdout -- ./model '{x}'
((exit_status == 2)) && report_failure "exit status 2: $(grep -o -m 1 "site away .* in unit [0-9]*" stderr)"
require_success "the run"
report_pass "the site is accepted"
