#!/bin/bash
# The first member makes a mesh on the shared file system, which all members read. Each site has its own site.cfg, and
# its own path to another file of settings. Neither changes a result.
# Expected: status 0, since the mesh is no member's own output.
# CONTROL=1 gives both sites the same site.cfg.
source "$(dirname "$0")/../../lib/site_settings.sh"

write_two_site_model 'cat site.cfg "$2.$METACOMM_SITE" > /dev/null
[ -s "$2" ] || { echo 10 > "$2.$$"; mv "$2.$$" "$2"; }; printf $(($(cat "$2") * $1))'
write_site_settings threads=16 threads=32
for site in home away; do echo $site > mesh.$site; done
run_job_with_site_files "site.cfg mesh.away" -- sh model.sh {x} "$PWD/mesh" site.cfg
report_acceptance
