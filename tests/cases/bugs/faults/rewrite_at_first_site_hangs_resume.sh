#!/bin/bash
# A member's solver converges at site s1, but loops at s0. During a cut, s0 starts that member too, and then s1 delivers the result.
# The user cancels the job, whose members are all saved. Each resume leases the rewrite to the first site, s0, instead of the site
# that has saved the result, so the job never ends. Before rewrites were logged, the resume ended at once.
# Expected: the resume ends.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/rewrite.sh"

cancel_second_execution "[ \$METACOMM_SITE != s0 ] || while grep -qsx \$1 $barrier_path.repeated; do sleep 0.1; done"
resume_job 20 "${command[@]}"
((exit_status == 124)) || report_pass "the resume has exit status $exit_status"
report_failure "the resume has not ended after 20 s, with $(count_saved_rows out) of 8 members saved"
