#!/bin/bash
# Release 0.3.0 did not count empty lines for `footer`, and this release does, also in a run that 0.3.0 has begun. The
# model ends its hydrograph with a line for the peak, an empty line and a closing line, which footer=2 had removed. After
# the upgrade, the remaining members save the peak as a further time step, in the same revision and with status 0.
# Expected: all members have the same values, or the resume is refused.
# CONTROL=1 begins the run with this release. OLD_METACOMM=PATH does so with that executable, in place of the archive.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 2 3 4 > table.csv
cat > model.sh <<'SCRIPT'
#!/bin/sh
printf 'hour,flow\n1,10\n2,30\n3,20\n2.1,31\n\nnormal end\n' > flow.csv
SCRIPT
chmod +x model.sh
# run_table EXECUTABLE. With other environment variables, the resume would be checked.
run_table() {
  timeout -k 5 $hang_timeout env -i PATH=/usr/bin:/bin "$1" run --quiet --workers 1 --output out --table table.csv \
    --shared-input model.sh --discard-stdout --output-column flow.csv,column=flow,footer=2 -- ./model.sh '{x}'
}
if [ -n "${CONTROL:-}${OLD_METACOMM:-}" ]; then
  run_table "${OLD_METACOMM:-$(command -v metacomm)}" || report_setup_error "the first run has exit status $?"
else
  tar -xf "$cases_directory/../released_runs/0.3.0/footer_finished.tar.xz" || report_setup_error "tar failed"
fi
metacomm retry out --units 2-3 || report_setup_error "retry has exit status $?"

run_table "$(command -v metacomm)" 2> stderr
exit_status=$?
((exit_status == 2)) && grep -q footer stderr && report_pass "the resume is refused"
((exit_status == 0)) || report_setup_error "the resume has exit status $exit_status: $(tail -n 1 stderr)"
series=$(metacomm export out | tail -n +2 | cut -d, -f4 | sort -u | paste -sd '|')
[[ $series == *'|'* ]] && report_failure "status 0, but equal outputs are saved as [$series]; messages: [$(cat stderr)]"
report_pass "all members have the series [$series]"
