#!/bin/bash
# Promise: a summary has the units and coordinates of its members; R4, --recompute discards all results.
# Expected: the units in a summary or an export are those of the results that it contains.
# CONTROL=1 gives all results the same units.
source "$(dirname "$0")/../../lib/formats.sh"
require_commands ncgen ncdump

# write_member_output FILE UNITS YEAR
write_member_output() {
  ncgen -o "$1" <<CDL || report_setup_error "ncgen failed"
netcdf output {
dimensions: time = 2;
variables: double time(time); time:units = "days since $3-01-01"; float q(time); q:units = "$2";
data: time = 0, 1; q = 1, 2;
}
CDL
}
# check_units LABEL FILE VARIABLE EXPECTED_UNITS
check_units() {
  local actual=$(read_netcdf_attribute "$2" "$3" units)
  [ "$actual" = "$4" ] || add_finding "$1: $3 has the units '$actual', expected '$4'"
}
arguments=(--table table.csv --workers 1 --discard-stdout --output-array q=result.nc -- cp "$PWD/{x}.nc" result.nc)
units=("m3 s-1" "$(select_variant "ft3 s-1" "m3 s-1")")
years=(2020 "$(select_variant 2050 2020)")

for index in 0 1; do
  write_member_output 1.nc "${units[1 - index]}" "${years[1 - index]}"
  run_job $hang_timeout "${arguments[@]}"
  require_success "the first run"
  write_member_output 1.nc "${units[index]}" "${years[index]}"
  resume_job $hang_timeout --recompute "${arguments[@]}"
  require_success "the run with --recompute"
  metacomm summarize out --field q --output summary.nc 2> /dev/null || report_setup_error "summarize failed"
  metacomm export out --output export.nc 2> /dev/null || report_setup_error "export failed"
  check_units "summary after --recompute" summary.nc q_mean "${units[index]}"
  ((index == 0)) && continue
  check_units "summary after --recompute" summary.nc time "days since ${years[index]}-01-01"
  check_units "export after --recompute" export.nc q "${units[index]}"
done

printf 'x\n0\n1\n' > table.csv
for index in 0 1; do write_member_output $index.nc "${units[index]}" 2020; done
run_job $hang_timeout "${arguments[@]}"
require_success "the run of two members"
for index in 0 1; do
  metacomm summarize out --field q --units $index --output summary.nc 2> /dev/null || report_setup_error "summarize failed"
  check_units "summary of unit $index" summary.nc q_mean "${units[index]}"
done
report_findings
