#!/bin/bash
# A job has run at the sites a, b and c. The user removes b from the configuration and resumes. Then the user asks for
# the provenance, and discards the results of site c with `retry --site c`.
# Expected: the provenance names the site that computed each result and the retry replaces those of c, or the resume
#   is refused.
# CONTROL=1 keeps site b.
source "$(dirname "$0")/../../lib/common.sh"

write_sites() { printf '[[site]]\nname = "%s"\nworkers = 1\n' "$@" > sites.toml; }
{ echo x; seq 30; } > table.csv
# Each result is the name of its site and a random number.
printf '#!/bin/sh\nsleep 0.1\nprintf %%s "$METACOMM_SITE:$(od -An -N4 -tu4 /dev/urandom | tr -d " ")"\n' > model
chmod +x model
resume_table() { resume_job $hang_timeout --config sites.toml --table table.csv -- ./model '{x}'; }
list_results() { metacomm export out 2> /dev/null | awk -F, -v site="$1" '$4 ~ "^" site ":" { print $4 }'; }

write_sites a b c
# The other sites may finish the job before one has saved a result.
run_table_at_all_sites() {
  rm -rf out
  resume_table
  ((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
  for site in b c; do list_results $site > $site.txt; done
  [ -s b.txt ] && [ -s c.txt ]
}
wait_until $hang_timeout run_table_at_all_sites || report_setup_error "site b or c has no result"
[ -n "${CONTROL:-}" ] || write_sites a c
resume_table
((exit_status == 2)) && report_pass "the resume is refused"

wrong_count=$(metacomm export out --provenance 2> /dev/null |
  "$python" -c "import csv, sys; print(sum(row['stdout'].split(':')[0] != row['site'] for row in csv.DictReader(sys.stdin)))")
metacomm retry out --site c || report_setup_error "retry failed"
resume_table
kept_count=$(list_results c | grep -cxFf c.txt)
lost_count=$(($(wc -l < b.txt) - $(list_results b | grep -cxFf b.txt)))
summary="$wrong_count results have a wrong site; the retry has kept $kept_count results of c, and discarded $lost_count of b"
((wrong_count + kept_count + lost_count == 0)) && report_pass "$summary"
report_failure "$summary"
