#!/bin/bash
# An installed package maps terrain.npy once. Each row of metacomm.map also reads one file of its own. During row 300,
# the user edits the terrain in place. After 257 rows the worker has forgotten that the file is mapped, so later rows
# are saved with the new version, and the script ends without an error.
# Expected: the run is refused, or no result has the new version (docs/files.md).
# CONTROL=1 lets all rows read one file.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir rain site-packages
for index in {0..399}; do echo 1 > "rain/$index.txt"; done
mkfifo reached released
export PYTHONPATH=$PWD/site-packages${PYTHONPATH:+:$PYTHONPATH}
cat > site-packages/flood_model.py <<'PYTHON'
import functools, numpy
@functools.cache
def load_terrain():
    return numpy.load("terrain.npy", mmap_mode="r")
PYTHON
python3 -c 'import numpy; numpy.save("terrain.npy", numpy.ones(400))' || report_setup_error "python3 lacks numpy"
printf 'order = "id"\n[[site]]\nname = "home"\nworkers = 1\n' > sites.toml
cat > script.py <<PYTHON
import flood_model, metacomm, pathlib
def simulate_cell(index):
    if index == 300:
        pathlib.Path("reached").write_text("")
        pathlib.Path("released").read_text()
    rain = float(pathlib.Path(f"rain/{0 if ${CONTROL:-0} else index}.txt").read_text())
    return rain * flood_model.load_terrain()[index]
if __name__ == "__main__":
    results = metacomm.map(simulate_cell, {"index": list(range(400))}, config="sites.toml", output="out")
    print((results["value"][:] != 1).sum())
PYTHON
python3 - <<'PYTHON' &
import numpy, pathlib
pathlib.Path("reached").read_text()
terrain = numpy.load("terrain.npy", mmap_mode="r+")
terrain[200:] = 2
terrain.flush()
pathlib.Path("released").write_text("")
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
report_script_outcome 0 "the count of rows with the edited terrain"
