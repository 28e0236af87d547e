#!/bin/bash
# A wrapper selects its data by METACOMM_SITE, as docs/table-members.md offers. The user reruns a saved member on the
# same host, with nothing changed.
# Expected: "identical", at least with --site.
# CONTROL=1 does not read the variable.
source "$(dirname "$0")/../../lib/common.sh"

printf '[[site]]\nname = "lab"\nworkers = 2\n' > sites.toml
printf '%s\n' x 1 2 > table.csv
cat > model.sh <<SCRIPT
#!/bin/sh
case $([ -n "${CONTROL:-}" ] && echo lab || echo '$METACOMM_SITE') in lab) factor=10 ;; *) factor=1 ;; esac
echo \$((\$1 * factor))
SCRIPT
chmod +x model.sh
run_job $hang_timeout --config sites.toml --table table.csv -- ./model.sh '{x}'
((exit_status == 0)) || report_setup_error "the run has exit status $exit_status"

metacomm rerun out 1 --directory first > /dev/null 2> first.log
metacomm rerun out 1 --directory second --site lab > /dev/null 2> second.log
grep -q identical first.log second.log && report_pass "the rerun is identical"
report_failure "$(tail -1 first.log); with --site: $(tail -1 second.log)"
