#!/bin/bash
# The units of one Python worker take turns with heads.nc. For every fourth, the model stops before it writes the file.
# Expected: a RefusedError.
# CONTROL=1 writes NetCDF 3, which takes no lock.
source "$(dirname "$0")/../../lib/serial.sh"
unset HDF5_USE_FILE_LOCKING

cat > script.py <<'PYTHON'
import os
import metacomm
import netCDF4

OUTPUT_PATH = os.path.abspath("heads.nc")
FILE_FORMAT = "NETCDF3_CLASSIC" if os.environ.get("CONTROL") else "NETCDF4"

def simulate_member(x):
    if x % 4 != 0:
        with netCDF4.Dataset(OUTPUT_PATH, "w", format=FILE_FORMAT) as dataset:
            dataset.head = x
    with netCDF4.Dataset(OUTPUT_PATH) as dataset:
        return int(dataset.head)

if __name__ == "__main__":
    with metacomm.Pool(workers=1, output="out") as pool:
        print(*pool.map(simulate_member, range(1, 13)))
PYTHON
run_script
report_script_outcome "a refusal" "units have the previous unit's head"
