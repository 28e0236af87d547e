#!/bin/bash
# The model reads parameters.txt in the directory of its scenario. The template fills only that of the first scenario,
# so the members of the second read the base file.
# Expected: no member is saved with the base file's value, or the job has a nonzero status.
# CONTROL=1 has only members of the second scenario.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir -p model/present model/future
echo 999 | tee model/present/parameters.txt > model/future/parameters.txt
echo '{x}' > parameters.tpl
echo 'printf %s "$(cat "$1/parameters.txt")"' > model/run.sh
{ echo x,scenario; is_control || seq -f %g,present 1 20; seq -f %g,future 21 40; } > table.csv
write_local_site 1 'order = "id"'
run_job $hang_timeout --config sites.toml --table table.csv --shared-input model:. --template parameters.tpl:present/parameters.txt \
  -- sh run.sh {scenario}
report_job_outcome '$5 == $3' "have the base file's value"
