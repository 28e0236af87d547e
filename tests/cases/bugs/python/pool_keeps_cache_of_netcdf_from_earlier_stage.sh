#!/bin/bash
# For each of 3 scenarios, one call of a Pool writes forcing.nc with xarray, and the calls that follow read it through
# functools.cache. The script clears that cache after each write, so a serial loop is correct. HDF5 locks the file that
# it writes, so the workers do not record their reads of it. They compute with an earlier forcing, without an error.
# STORAGE=sqlite has the same effect. With STORAGE=append, the script's check often refuses the stale values.
# Expected: the minima 1 2 3, or a refusal.
# CONTROL=1 writes the file in the script.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<PYTHON
import contextlib, functools, pathlib, sqlite3, time
import xarray
STORAGE = "${STORAGE:-netcdf}"
def write_forcing(rain):
    if STORAGE == "netcdf":
        xarray.Dataset({"rain": rain}).to_netcdf("forcing.nc", engine="netcdf4")
    elif STORAGE == "sqlite":
        with contextlib.closing(sqlite3.connect("forcing.db", isolation_level=None)) as database:
            database.execute(f"pragma user_version = {rain}")
    else:
        with open("forcing.txt", "a") as file:
            print(rain, file=file)
@functools.cache
def load_forcing():
    if STORAGE == "netcdf":
        return int(xarray.load_dataset("forcing.nc", engine="netcdf4").rain)
    if STORAGE == "sqlite":
        with contextlib.closing(sqlite3.connect("forcing.db")) as database:
            return database.execute("pragma user_version").fetchone()[0]
    return int(pathlib.Path("forcing.txt").read_text().split()[-1])
def simulate_member(factor):
    time.sleep(0.05)
    return factor * load_forcing()
PYTHON
cat > script.py <<PYTHON
import metacomm
from model import load_forcing, simulate_member, write_forcing
if __name__ == "__main__":
    minima = []
    with metacomm.Pool(workers=3, output="out") as pool:
        for rain in (1, 2, 3):
            write_forcing(rain) if ${CONTROL:-0} else pool.submit(write_forcing, rain).result()
            load_forcing.cache_clear()
            minima.append(min(pool.map(simulate_member, [1] * 30)))
            print(minima[-1], flush=True)
PYTHON
python3 -c 'import netCDF4' 2> /dev/null || report_setup_error "python3 lacks netCDF4"
# shellcheck disable=SC2119 # The script has no arguments.
run_script
# A refusal when the pool closes comes after the script has used the values.
minima=$(xargs < stdout)
[[ "1 2 3" == "$minima"* ]] || report_failure "exit status $exit_status; expected the minima 1 2 3, got $minima"
is_script_refused && report_pass "refused: $(get_exception_line)"
require_success "script.py"
report_pass "the values equal those of a serial loop"
