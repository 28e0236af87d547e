#!/bin/bash
# An ssh site has send_program = true and two hosts, of which the first is down. Its working directory still has an old
# build of ./model. With CONTROL=1, the host that is down is the second.
# Expected: the program is copied through the host that is up, or the run is refused.
source "$(dirname "$0")/../../lib/send_program.sh"

hosts='["127.0.0.2", "127.0.0.1"]'
[ -z "${CONTROL:-}" ] || hosts='["127.0.0.1", "127.0.0.2"]'
write_ssh_sites "hosts = $hosts"
report_program_version
