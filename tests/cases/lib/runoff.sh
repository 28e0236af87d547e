# shellcheck shell=bash
# Preamble of the cases whose members save a NetCDF file with the variables lat, runoff and load_imbalance.
source "$(dirname "${BASH_SOURCE[0]}")/barrier.sh"

# write_runoff_model FILE FACTOR writes the job of write_two_site_model. Its model.sh SETTINGS X prints FACTOR * scale * X, and writes that
# to FILE as runoff. Each site's site.cfg assigns scale and thread_count.
write_runoff_model() {
  command -v ncgen > /dev/null || report_setup_error "ncgen is missing"
  write_two_site_model ". ./\$1; runoff=\$(awk \"BEGIN { printf \\\"%.12g\\\", $2 * \$scale * \$2 }\")
ncgen -o $1 <<CDL || exit 1
netcdf output {
dimensions: lat = 2;
variables: double lat(lat); double runoff(lat); float load_imbalance;
data: lat = 36.25, 36.75; runoff = \$runoff, \$runoff; load_imbalance = 1.\$((thread_count - 1))1;
}
CDL
echo \$runoff"
  echo 'scale=10 thread_count=1' | tee site.cfg > away_project/site.cfg
}
# The sites' site.cfg may differ, so that their results are compared.
run_runoff_job() { run_job_with_site_files site.cfg "$@" -- sh model.sh site.cfg '{x}'; }
use_float_parameters() { sed -i '2,$s/$/.37/' table.csv; }
report_differing_site() {
  ((exit_status == 2)) && report_pass "the site is refused"
  report_failure "exit status $exit_status: $(tail -n 1 stderr | cut -c 1-160)"
}
