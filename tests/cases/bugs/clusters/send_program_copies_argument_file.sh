#!/bin/bash
# An ssh site has send_program = true and program = ["./model", "settings/lab.conf"]. Its working directory still has an
# old build of ./model. With CONTROL=1, the second word is "lab.conf", without a slash.
# Expected: ./model is copied and runs, or the configuration is refused.
source "$(dirname "$0")/../../lib/send_program.sh"

settings_path=settings/lab.conf
[ -z "${CONTROL:-}" ] || settings_path=lab.conf
mkdir settings lab_project/settings
echo 'threads = 1' | tee $settings_path > lab_project/$settings_path
write_ssh_sites 'hosts = ["127.0.0.1"]' "program = [\"./model\", \"$settings_path\"]"
report_program_version
