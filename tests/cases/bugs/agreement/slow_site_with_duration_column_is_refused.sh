#!/bin/bash
# Each site's site.cfg has its thread count, so the model is 8 times slower at one of them. The model also reports how long
# it has taken, in the column `duration`. The peaks are equal.
# Expected: status 0, as in release 0.3.0.
# CONTROL=1 gives both sites the same site.cfg.
# shellcheck disable=SC2016 # The model expands its variables.
source "$(dirname "$0")/../../lib/site_settings.sh"

# The duration varies by up to 5%, independently of the machine's load.
write_two_site_model '. ./site.cfg; echo $((10 * $1)) > peak.txt
shuf -n 1 -i 100001-104999 | awk "{ print \$1 / 997 / $threads }" > duration.txt'
write_site_settings threads=32 threads=4
run_job_with_site_files site.cfg --output-column peak=peak.txt --output-column duration=duration.txt --discard-stdout \
  -- sh model.sh '{x}' site.cfg
report_acceptance
