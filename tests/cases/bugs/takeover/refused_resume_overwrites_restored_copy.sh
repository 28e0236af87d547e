#!/bin/bash
# A job with replicas has finished in ./out. The user copies it to ./backup, and tries another model in ./out with
# --recompute. To go back, the user renames ./out to ./trial and ./backup to ./out, and repeats the original command.
# Expected: ./out keeps its results, of which it has the only copy. The command may be refused.
# CONTROL=1 repeats the command on ./backup without renaming it.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
(echo x; seq 6) > table.csv
# run_table DIRECTORY FACTOR [OPTION...]
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output "$1" "${@:3}" \
    --table "$work_directory/table.csv" -- sh -c "sleep 0.3; printf %s \$(({x} * $2))"
}
run_table out 1 || report_setup_error "the first run has exit status $?"
cp -a "$origin_home"/{out,backup}
run_table out 2 --recompute || report_setup_error "the second run has exit status $?"
directory=backup
[ -n "${CONTROL:-}" ] || { mv "$origin_home"/{out,trial} && mv "$origin_home"/{backup,out} && directory=out; }

run_table $directory 1
exit_status=$?
kept_count=$(count_saved_rows "$origin_home/$directory" '$3 == $4')
summary="the original command has exit status $exit_status, and ./$directory exports $kept_count of its 6 results"
((kept_count == 6)) || report_failure "$summary"
((exit_status == 0)) || { run_on_origin metacomm recover $directory && run_table $directory 1; } ||
  report_failure "$summary, but it does not resume after recover"
(($(count_saved_rows "$origin_home/$directory" '$3 == $4') == 6)) || report_failure "$summary, until recover"
report_pass "$summary"
