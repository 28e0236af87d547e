#!/bin/bash
# Members write their own reports. The user changes RAIN_SCALE on purpose, and resumes with --accept-changes. The run
# begins revision 2, and then ends with status 2 and the advice to add --accept-changes. The results of the new value
# are labelled as revision 1.
# Expected: status 0 with all 30 results, and no revision 2 unless it has all results of the new value.
# CONTROL=1 writes no reports.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir reports
write_blocking_model "printf \$((RAIN_SCALE * \$1))"
is_control || echo "echo done > $PWD/reports/\$1.txt" >> model.sh
write_table 30
write_local_site 2 'order = "id"'
command=(--config sites.toml --table table.csv -- sh model.sh '{x}')
RAIN_SCALE=10 start_job "${command[@]}"
cancel_job_after 10
release_barrier
RAIN_SCALE=20 resume_job $hang_timeout --accept-changes "${command[@]}"
mislabelled_count=$(metacomm export out --provenance 2> /dev/null | "$python" -c '
import csv, sys
print(sum(row["revision"] == "1" and int(row["stdout"]) != 10 * int(row["x"]) for row in csv.DictReader(sys.stdin)))')
summary="exit status $exit_status with $(count_saved_rows out) of 30 results; revision 1 has $mislabelled_count of the new value"
((exit_status == 0)) || report_failure "$summary"
grep -q 'revision 2' stderr && ((mislabelled_count > 0)) && report_failure "$summary"
report_pass "$summary"
