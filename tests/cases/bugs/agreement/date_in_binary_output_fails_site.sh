#!/bin/bash
# Each site has its own site.cfg, which changes no result. The model's binary output has its creation time in minutes, as a
# GRIB file or a FITS header has. The second site starts in a later minute.
# Expected: status 0, as in release 0.3.0.
# CONTROL=1 gives both sites the same site.cfg.
# shellcheck disable=SC2016 # The model expands its variables.
source "$(dirname "$0")/../../lib/site_settings.sh"

write_two_site_model '. ./site.cfg; echo $((10 * $1)) > peak.txt
printf "CDF\001\000\000created %s\000%s" "$(date +%FT%H:%M)" $((10 * $1)) > flow.bin'
sed -i '2i [ $METACOMM_SITE = away ] || [ $1 -le 3 ] || until [ -e '"$barrier_path"' ]; do sleep 0.2; done' model.sh away_project/model.sh
sed -i "1a until metacomm export $PWD/out 2> /dev/null | grep -q ,saved,; do sleep 0.2; done < /dev/null; [ -e $PWD/delayed ] || sleep \$((61 - \$(date +%-S))); touch $PWD/delayed" mock_ssh
write_site_settings threads=16 threads=32
declare_paths site_files site.cfg
timeout $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv --output-column peak=peak.txt --output-file flow.bin --discard-stdout -- sh model.sh '{x}' site.cfg > stdout 2> stderr &
job_pid=$!
wait_until $hang_timeout has_ended_or_saved_at_all_sites
release_barrier
wait_for_job
report_acceptance
