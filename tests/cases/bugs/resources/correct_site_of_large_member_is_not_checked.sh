#!/bin/bash
# Each member runs on two nodes because it needs more memory than one has. Site b has its own, correct build. Its check runs
# both ranks on one host, where they are killed for lack of memory. So the site stays unchecked, and the run has status 2.
# Expected: status 0.
# Cause: UnitResources::BeginAttempt in src/ensemble/worker/resources/unit_resources.cc gives a check no further nodes.
# CONTROL=1 uses ranks that fit one host together.
# Expected failure: race
source "$(dirname "$0")/../../lib/barrier.sh"

cat > flood.c <<'SOURCE'
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  char* volatile grid = malloc(GRID_SIZE);
  memset(grid, 1, GRID_SIZE);
  usleep(1500000);
  if (atoi(getenv("PMI_RANK")) == 0) printf("%d", atoi(arguments[1]));
  return 0;
}
SOURCE
for build in a:-O0 b:-O1; do
  mkdir -p "${build%:*}/bin"
  cc -DGRID_SIZE="($(is_control && echo 50 || echo 150) << 20)" "${build#*:}" flood.c -o "${build%:*}/bin/flood" ||
    report_setup_error "flood.c does not compile"
done
cat > model.sh <<SCRIPT
#!/bin/bash
set -eo pipefail
$(format_site_wait b)
mpiexec.hydra -f "\$METACOMM_HOST_FILE" -ppn 1 -n 2 flood \$1
SCRIPT
chmod +x model.sh
for name in a b; do
  printf '[[site]]\nname = "%s"\nfirst_port = %s\nemulate_hosts = { count = 2, cores = 1, memory = "256MiB" }\n' $name "$(choose_first_port)"
  echo "command_prefix = [\"env\", \"PATH=$PWD/$name/bin:$PATH\"]"
done > sites.toml
write_table 8
run_job $hang_timeout --config sites.toml --table table.csv --nodes 2 --memory 200MiB -- ./model.sh '{x}'
((exit_status == 2)) && report_failure "exit status 2: $(tail -n 1 stderr | cut -c 1-200)"
require_success "the run"
report_pass "the site is accepted"
