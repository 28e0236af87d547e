#!/bin/bash
# An ssh site has send_program = true, and a command_prefix whose shell script has two lines, as for `module load`. Its
# working directory still has an old build of ./model. With CONTROL=1, a semicolon replaces the line break.
# Expected: ./model is copied and runs, or the configuration is refused.
source "$(dirname "$0")/../../lib/send_program.sh"

separator='\n'
[ -z "${CONTROL:-}" ] || separator='; '
write_ssh_sites 'hosts = ["127.0.0.1"]' \
  "command_prefix = [\"sh\", \"-c\", \"export BASIN=cimarron${separator}exec \\\"\$@\\\"\", \"sh\"]"
report_program_version
