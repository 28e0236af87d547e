#!/bin/bash
# Plain use: each site has its own copy of a terrain, at its own path, and of each member's storm. The model uses NumPy and
# xarray, has a temporary file, and creates the directory for its report.
# Expected: status 0 without site_files or ignored_paths, and results of both sites.
# CONTROL=1 gives the second site outdated storms, and expects the refusal.
# shellcheck disable=SC2016 # The model and awk expand their variables.
source "$(dirname "$0")/../../lib/barrier.sh"

"$python" -c 'import netCDF4, xarray' || report_setup_error "xarray or netCDF4 is missing"
write_two_site_model "$python $PWD/model.py \$1"
cat > model.py <<PYTHON
import os, pathlib, sys, tempfile
import numpy, xarray
data = pathlib.Path("$PWD", os.environ["METACOMM_SITE"] + "_data")
with tempfile.TemporaryDirectory() as directory:
    xarray.open_dataset(data / "terrain.nc").to_netcdf(directory + "/copy.nc")
    factor = int(xarray.open_dataset(directory + "/copy.nc").factor)
reports = pathlib.Path("$PWD/reports")
if not reports.exists():
    reports.mkdir(exist_ok=True)
(reports / sys.argv[1]).write_text("done")
print(factor * int(numpy.loadtxt(sys.argv[2])), end="")
PYTHON
sed -i '$s/$/ $2/' model.sh away_project/model.sh
mkdir home_data storms
"$python" -c 'import xarray; xarray.Dataset({"factor": 10}).to_netcdf("home_data/terrain.nc")'
echo x,storm > table.csv
for x in $(seq 12); do echo "$x" > "storms/$x.txt"; echo "$x,storms/$x.txt" >> table.csv; done
cp -r home_data away_data
cp -r storms away_project
if is_control; then for x in $(seq 12); do echo 0 > "away_project/storms/$x.txt"; done; fi
run_two_site_job -- sh model.sh '{x}' '{storm}'
(($(count_saved_rows out '$5 != 10 * $3') == 0)) || report_failure "a wrong result is saved"
if is_control; then
  ((exit_status == 2)) && grep -q 'site_files = \["storms/' stderr && report_pass "the outdated storm is refused"
elif ((exit_status == 0)) && has_status out "all(site['saved_count'] > 0 for site in status['sites'])"; then
  report_pass "both sites have saved results"
fi
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
