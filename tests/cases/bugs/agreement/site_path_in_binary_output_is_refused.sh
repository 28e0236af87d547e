#!/bin/bash
# Each site's site.cfg names its own directory with the same data. The model copies that path into the header of its binary
# output, like the history attribute of a NetCDF file. All numbers are equal, and the peak is also a column.
# Expected: status 0, as in release 0.3.0.
# CONTROL=1 gives both sites the same site.cfg.
# shellcheck disable=SC2016 # The model expands its variables.
source "$(dirname "$0")/../../lib/site_settings.sh"

write_two_site_model '. ./site.cfg; echo $(($(cat "$data/scale.txt") * $1)) > peak.txt
printf "CDF\001\000\000history=%s\000%s" "$data" "$(cat peak.txt)" > flow.bin'
mkdir lustre gpfs
echo 10 | tee lustre/scale.txt > gpfs/scale.txt
write_site_settings "data=$PWD/lustre" "data=$PWD/gpfs"
run_job_with_site_files site.cfg --output-column peak=peak.txt --output-file flow.bin --discard-stdout -- sh model.sh '{x}' site.cfg
report_acceptance
