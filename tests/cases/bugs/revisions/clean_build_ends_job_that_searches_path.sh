#!/bin/bash
# A bash wrapper finds the model in PATH, for which it tests the file several times. While a member runs, the user removes
# the build directory, and installs a new build earlier in PATH.
# Expected: all 20 results are from the old model ("You may edit, rebuild, rename and remove your program").
# CONTROL=1 leaves the build alone.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir -p build/bin installed/bin
printf '#!/bin/sh\necho $((10 * $1))\n' > build/bin/model
chmod +x build/bin/model
cat > model.sh <<SH
for step in 1 2 3; do hash -r; value=\$(model \$1); done
[ \$1 -le 10 ] || touch /proc/$$/cwd/started
until [ \$1 -le 10 ] || [ -e $barrier_path ]; do sleep 0.1; done
printf \$value
SH
write_table 20
write_local_site 1 'order = "id"'
PATH=$PWD/installed/bin:$PWD/build/bin:$PATH start_job --config sites.toml --table table.csv -- bash model.sh {x}
wait_until $hang_timeout test -e started || report_setup_error "member 11 has not started"
if ! is_control; then
  sed s/10/20/ build/bin/model > installed/bin/model
  chmod +x installed/bin/model
  rm -r build
fi
release_barrier
wait_for_job
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$4 == 10 * $3' "are from the new model"
