# A finished run without replicas has an ssh site. Its output directory is copied to another host, and is run there with --recompute.
# The original's own `run` then has status 3: "the result log lacks results that were acknowledged".
# Promise L16: a copy is a job of its own, and nothing done with it changes the original.
# Expected: the original's run has status 0.
# Cause: ContinueJob takes the copy for the moved original, so both use the same gateways' directories.
# CONTROL=1 keeps the copy on the original's host.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

{ echo row; seq 0 9; } > rows.csv
printf '#!/bin/sh\necho $1 > peak.txt\n' > member.sh
chmod +x member.sh
# run_metacomm HOST ARGUMENT... writes ./command.log, and returns the command's exit status.
run_metacomm() { run_on_host "$1" timeout $hang_timeout metacomm "${@:2}" > command.log 2>&1; }
get_message() { tail -n 2 command.log | tr '\n' ' '; }
# run_table DIRECTORY [OPTION...] runs the table on run_host, by default 127.0.0.1.
run_table() {
  run_metacomm ${run_host:-127.0.0.1} run --quiet --config "$work_directory/sites.toml" --output "$work_directory/home/$1" "${@:2}" \
    --table "$work_directory/rows.csv" --output-column peak=peak.txt,shape=scalar \
    -- "$work_directory/member.sh" '{row}'
}
origin_disk=disks/127.0.0.1/home

echo 'reissue_timeout = "3s"' > sites.toml
printf '[[site]]\nname = "lab"\nworkers = 0\nfirst_port = 20000\n' >> sites.toml
add_ssh_site campus 21000 127.0.0.2
run_table out || report_setup_error "the first run failed: $(get_message)"

copy_host=127.0.0.5
[ -z "${CONTROL:-}" ] || copy_host=127.0.0.1
cp -a $origin_disk/out disks/$copy_host/home/trial
run_host=$copy_host run_table trial --recompute || report_setup_error "the copy's run failed: $(get_message)"

echo 10 >> rows.csv
run_table out --append || report_failure "the original's run has status $?: $(get_message)"
report_pass "the original has resumed"
