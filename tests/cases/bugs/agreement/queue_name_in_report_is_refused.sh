#!/bin/bash
# Each site's site.cfg names its own batch queue. The model prints that name in the header of its text report. All numbers
# are equal.
# Expected: status 0, as in release 0.3.0.
# CONTROL=1 gives both sites the same site.cfg.
# shellcheck disable=SC2016 # The model expands its variables.
source "$(dirname "$0")/../../lib/site_settings.sh"

write_two_site_model '. ./site.cfg; echo $((10 * $1)) > peak.txt; printf "queue: $queue\npeak: $((10 * $1))\n" > report.txt'
write_site_settings queue=normal queue=batch
run_job_with_site_files site.cfg --output-column peak=peak.txt --output-file report.txt --discard-stdout -- sh model.sh '{x}' site.cfg
report_acceptance
