#!/bin/bash
# One site has another levee height in a variable. It changes only the results of the large floods, and the check repeats a
# small one.
# Expected: every result is that of the master's site, or the job has a nonzero status.
# CONTROL=1 gives both sites the same height.
source "$(dirname "$0")/../../lib/barrier.sh"

write_two_site_model 'printf $(($1 > ${LEVEE:-100} ? 0 : $1))'
echo "command_prefix = [\"env\", \"LEVEE=$(is_control && echo 100 || echo 10)\"]" >> sites.toml
run_two_site_job -- sh model.sh {x}
report_job_outcome '$4 == $3' "come from the other site's LEVEE"
