#!/bin/bash
# A job at a manual site with replicas has finished, and is backed up. The user runs a wrong model with --recompute,
# restores ./out from the backup, and repeats the original `metacomm node` commands. Only ssh replicas are asked for
# their revision, so the master takes the replicas' log, and is then refused. ./out now exports the wrong model's values.
# Expected: "A refused resume changes nothing" (CHANGELOG.md), so ./out keeps the restored values.
# CONTROL=1 leaves out the run with the wrong model.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_scaled_model
cat > sites.toml <<'CONFIG'
master_host = "127.0.0.1"
[[site]]
name = "a"
launcher = "manual"
hosts = ["127.0.0.2", "127.0.0.3"]
CONFIG
metacomm init --config sites.toml --job job > /dev/null || report_setup_error "init has exit status $?"
# run_node HOST SCALE [OPTION...]
run_node() {
  run_on_host "$1" timeout -k 5 $hang_timeout metacomm node --job "$work_directory/job" --output out "${@:3}" -- \
    "$work_directory/model" 3 "$2" 1
}
# run_nodes SCALE [OPTION...] sets exit_status to that of the master's host.
run_nodes() {
  run_node 127.0.0.2 "$1" &
  run_node 127.0.0.3 "$1" &
  run_node 127.0.0.1 "$@"
  exit_status=$?
  wait_until 4 has_no_background_jobs || { kill_host 127.0.0.2; kill_host 127.0.0.3; }
  wait
}

run_nodes 1
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
cp -a "$origin_home/out" backup
[ -n "${CONTROL:-}" ] || run_nodes 100 --recompute
((exit_status == 0)) || report_setup_error "the second run has exit status $exit_status"
rm -rf "$origin_home/out"
mv backup "$origin_home/out"

run_nodes 1
values=$(run_on_origin metacomm export out | tail -n +2 | cut -d, -f3 | xargs)
summary="the resume has exit status $exit_status, and ./out then exports [$values], expected [1 2 3]"
[ "$values" = "1 2 3" ] && report_pass "$summary"
report_failure "$summary"
