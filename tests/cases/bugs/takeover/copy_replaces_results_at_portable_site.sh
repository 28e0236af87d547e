#!/bin/bash
# The master's ssh site has no installed metacomm, so `run` unpacks the portable tarball there. A job with replicas has
# finished in ./out. The user copies it to ./variant on a second workstation, and runs another model there with
# --recompute. Later the original command is repeated on ./out.
# Expected: ./out keeps its results.
# CONTROL=1 gives the site an installed metacomm.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
sed -i /master_host/d sites.toml
if [ -z "${CONTROL:-}" ]; then
  # The hosts share one file system here, so this stands for the master's path being absent at the site.
  echo 'metacomm_path = "/nonexistent/metacomm"' >> sites.toml
  mkdir -p portable/bin
  ln -s "$(command -v metacomm)" portable/bin/
  tar czf "$(metacomm --version | tr ' ' -)-portable-$(uname -m).tar.gz" portable
  export METACOMM_PORTABLE_DIRECTORY=$work_directory
  # The site's hosts share ~/.metacomm/installed.
  mkdir -m 700 installed disks/127.0.0.{2,3}/home/.metacomm
  for host in 127.0.0.{2,3}; do ln -s "$work_directory/installed" "disks/$host/home/.metacomm/"; done
fi
printf '%s\n' x 1 2 3 4 5 6 > table.csv
# run_table HOST DIRECTORY FACTOR [OPTION...]
run_table() {
  run_on_host "$1" timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output "$2" "${@:4}" \
    --table "$work_directory/table.csv" -- sh -c "sleep 0.3; printf %s \$(({x} * $3))"
}

run_table 127.0.0.1 out 1 || report_setup_error "the first run has exit status $?"
run_on_origin metacomm export out > before.csv || report_setup_error "the export failed"
cp -a "$origin_home/out" disks/127.0.0.4/home/variant
run_table 127.0.0.4 variant 2 --recompute

run_table 127.0.0.1 out 1
exit_status=$?
run_on_origin metacomm export out > after.csv 2> export.log
kept_count=$(grep -cxFf <(tail -n +2 before.csv) after.csv)
summary="the repeated command has exit status $exit_status, and ./out exports $kept_count of its 6 results"
((kept_count == 6)) && report_pass "$summary"
report_failure "$summary: $(cut -c 1-110 export.log)"
