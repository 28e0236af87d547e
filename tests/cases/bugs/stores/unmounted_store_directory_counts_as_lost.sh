#!/bin/bash
# A site's store_directory is on a file system that is not mounted for a while, as after a reboot. The whole store_directory is then absent.
# `retry --lost-fields` has status 0, and discards every saved result, although all fields are intact.
# Promises: stores.md: "A field is not lost if its host is down, or its file system gives an error"; L2.
# Expected: the command stops and changes nothing, and names --unavailable-fields.
# Cause: StoreResponder (src/launcher/stores/store_session.cc) answers "absent" for each blob, also if the store's parent does not exist.
# CONTROL=1 leaves the file system mounted.
source "$(dirname "$0")/../../lib/single_host.sh"

write_table 4
write_local_site 2
mkdir -p scratch/me
echo "store_directory = \"$PWD/scratch/me\"" >> sites.toml
run_job "$hang_timeout" --config sites.toml --table table.csv --output-column y=-,shape=N,store=site -- seq '{x}'
require_success "the run"
# An empty mount point stands for the missing file system.
is_control || { mv scratch detached; mkdir scratch; }
metacomm retry out --lost-fields > retry.txt 2>&1
grep -q '^4 saved' retry.txt && report_failure "all fields are intact, but: $(cat retry.txt)"
report_pass "$(cat retry.txt)"
