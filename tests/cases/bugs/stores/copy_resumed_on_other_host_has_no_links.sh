#!/bin/bash
# A finished run has store=site fields at an ssh site. Its directory is copied, and the copy is resumed on another host of that site.
# That has status 0 and no message. `clean` of the original then deletes the fields of the copy.
# Promises: L16; stores.md: "Once you resume the copy, it has hard links to those fields, and neither job changes the other's."
# Expected: the copy keeps its fields, or its run says that it still depends on the original's store.
# Cause: only a gateway makes the links (BlobDirectory::LinkForeignBlobs), for the stores that its host sees. CheckStoredFieldsExist
# accepts a blob in a foreign store.
# CONTROL=1 keeps the host.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

{ echo row; seq 0 9; } > rows.csv
printf '#!/bin/sh\nseq $1 $(($1 + 99)) > grid.txt\n' > member.sh
chmod +x member.sh
# run_metacomm ARGUMENT... writes ./command.log, and returns the command's exit status.
run_metacomm() { run_on_host 127.0.0.1 timeout $hang_timeout metacomm "$@" > command.log 2>&1; }
get_message() { tail -n 2 command.log | tr '\n' ' '; }
run_table() {
  run_metacomm run --quiet --config "$work_directory/sites.toml" --output "$work_directory/home/$1" \
    --table "$work_directory/rows.csv" --output-column grid=grid.txt,store=site -- "$work_directory/member.sh" '{row}'
}
verify_fields() { run_metacomm verify "$work_directory/home/$1" --stored-fields; }
# write_sites HOST
write_sites() {
  write_settings
  printf '[[site]]\nname = "lab"\nworkers = 0\naddress = "127.0.0.1"\nfirst_port = 20000\n' >> sites.toml
  add_ssh_site campus 21000 "$1"
}

write_sites 127.0.0.2
run_table out && verify_fields out || report_setup_error "the first run failed: $(get_message)"
cp -a disks/127.0.0.1/home/{out,copy}
[ -n "${CONTROL:-}" ] || write_sites 127.0.0.3
run_table copy && [ ! -s command.log ] || report_pass "the run of the copy says: $(get_message)"
run_metacomm clean "$work_directory/home/out" || report_pass "clean has refused: $(get_message)"
verify_fields copy || report_failure "clean of the original has deleted the fields of the resumed copy: $(get_message)"
report_pass "the copy has its fields"
