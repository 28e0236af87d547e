#!/bin/bash
# Two sites on different hosts share a file system. Early members at the master's site read data/rare.txt. The user then
# edits the file, and later members at the other site read it. METACOMM_SITE only makes that placement certain.
# Expected: status 2, or no result from the edited file.
# CONTROL=1 has both sites on one host.
source "$(dirname "$0")/../../lib/barrier.sh"

write_ssh_site
! is_control || printf '[[site]]\nname = "%s"\nworkers = 1\n' home away > sites.toml
sed -i '1i order = "id"' sites.toml
mkdir data
echo 1 > data/rare.txt
cat > model.sh <<SCRIPT
factor=1
if [ \$METACOMM_SITE = home -a ! -e $barrier_path.home ] || [ \$METACOMM_SITE = away -a -e $barrier_path.\$1 ]; then
  factor=\$(cat $PWD/data/rare.txt)
fi
[ -e $barrier_path ] || sleep 1
printf \$((\$1 * factor))
SCRIPT
write_table 80
start_job --config sites.toml --table table.csv -- sh model.sh {x}
wait_until $hang_timeout has_ended_or_saved_at_all_sites || report_setup_error "a site has saved no result within $hang_timeout s"
touch "$barrier_path.home"
home_count="next(site['saved_count'] for site in status['sites'] if site['name'] == 'home')"
wait_until $hang_timeout has_status out "$home_count >= $(query_status out "$home_count") + 3" ||
  report_setup_error "site home has not saved three more results within $hang_timeout s"
echo 100 > data/rare.txt
export_saved_rows saved.csv
seq -f "$barrier_path.%g" $(($(tail -n 1 saved.csv | cut -d, -f3) + 1)) 80 | xargs touch
has_ended_or_saved_edited_value() { ! is_job_running $job_pid || (($(count_saved_rows out '$4 != $3') > 0)); }
wait_until $hang_timeout has_ended_or_saved_edited_value
release_barrier
wait_for_job
report_job_outcome '$4 == $3' "come from the edited file"
