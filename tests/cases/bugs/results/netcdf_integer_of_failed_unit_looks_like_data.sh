#!/bin/bash
# One of four members fails. The results have a uint8 field, in which one member has the value 255.
# Expected: xarray reads the failed member's value as missing, so that the mean of the NetCDF export is 95.
# CONTROL=1 has the value 254 in place of 255.
source "$(dirname "$0")/../../lib/single_host.sh"

printf '%s\n' 'case $1 in 1) printf "\12";; 2) printf "\\$2";; 3) printf "\\$3";; *) exit 1;; esac > hazard.bin' > model.sh
write_table 4
run_job $hang_timeout --workers 2 --table table.csv --discard-stdout \
  --output-array hazard=hazard.bin,format=raw,type=uint8,shape=scalar -- sh model.sh {x} $(is_control && echo 25 376 || echo 24 377)
((exit_status == 1)) || report_setup_error "the run has exit status $exit_status: $(tail -n 1 stderr)"
metacomm export out --output out.nc 2> stderr || report_setup_error "the export failed: $(tail -n 1 stderr)"
mean=$(python3 -c 'import xarray; print(float(xarray.open_dataset("out.nc").hazard.mean()))') || report_setup_error "xarray failed"
[ "$mean" = 95.0 ] && report_pass "the mean is 95"
report_failure "expected the mean 95.0, got $mean"
