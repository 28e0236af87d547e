#!/bin/bash
# The user gives `metacomm init --job .` in the project's directory, where the model has its own config.toml.
# Expected: a refusal, or the model's file is unchanged.
# CONTROL=1 names a new directory.
source "$(dirname "$0")/../../lib/common.sh"

echo 'manning_n = 0.035' > config.toml
cp config.toml expected.toml
metacomm init --job "$([ -n "${CONTROL:-}" ] && echo job || echo .)" > init.log 2>&1
exit_status=$?
cmp -s config.toml expected.toml && report_pass "init has exit status $exit_status, and config.toml is unchanged"
report_failure "init has exit status $exit_status, and has replaced the user's config.toml"
