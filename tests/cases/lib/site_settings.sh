# Preamble of the cases in which two sites have their own site.cfg, which changes no number. It replaces the usual preamble.
# shellcheck shell=bash
source "$(dirname "${BASH_SOURCE[0]}")/barrier.sh"

# write_site_settings HOME_LINE AWAY_LINE writes site.cfg at both sites. With CONTROL=1, both have HOME_LINE.
write_site_settings() {
  echo "$1" | tee site.cfg > away_project/site.cfg
  is_control || echo "$2" > away_project/site.cfg
}
report_acceptance() {
  ((exit_status == 0)) && report_pass "all $(count_saved_rows out) results are saved"
  report_failure "exit status $exit_status with $(count_saved_rows out) results: $(tail -n 1 stderr)"
}
