#!/bin/bash
# Promise: a site whose environment differs computes a saved unit again, and the results are compared (docs/agreement.md).
# Trigger: the sites differ only in cores_per_worker. The model orders its reaches by its domain decomposition, as
# mizuRoute does.
# Expected: the means of a serial run, or status 2 with a message that names the site.
# CONTROL=1 also sets another variable at that site, which starts the check.
source "$(dirname "$0")/../../lib/real_files.sh"
require_commands ncdump
unset OMP_NUM_THREADS

cat > model.sh <<'MODEL'
#!/bin/sh
sleep 0.3
if [ "$OMP_NUM_THREADS" = 1 ]; then echo "$1 ${1}0 ${1}00"; else echo "${1}00 $1 ${1}0"; fi > flow.txt
MODEL
# A slow start must leave site campus some members. The observer ignores paths below /proc.
sed -i "1a touch /proc/$$/cwd/has_begun.\$METACOMM_SITE; until [ -e /proc/$$/cwd/has_begun.campus ]; do sleep 0.1; done" model.sh
chmod +x model.sh
{ echo rain; seq 19; } > table.csv
printf '[[site]]\nname = "%s"\nworkers = 1\ncores_per_worker = %d\n' lab 1 campus 2 > sites.toml
select_variant "" 'command_prefix = ["env", "QUEUE_KIND=large"]' >> sites.toml
run_table --config sites.toml --output-column flow=flow.txt,shape=3 -- ./model.sh {rain}
((exit_status == 2)) && grep -q 'site campus.*does not reproduce' stderr && report_pass "the site is refused"
require_success "the run"
metacomm export out --provenance 2> /dev/null | grep -q ,campus, || report_setup_error "the site campus has no result"
run_summary --field flow || report_setup_error "summarize failed"
check_values "status 0" summary.nc flow_mean "10 100 1000"
report_findings
