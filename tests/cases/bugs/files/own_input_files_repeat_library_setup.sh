#!/bin/bash
# The function initializes a compiled model once in each process, behind functools.cache. The initialization converts
# the library's rain factor from mm to m. Each row of metacomm.map reads one file of its own, and no file changes. After
# 257 rows the worker drops its caches, but keeps the library, so it initializes that again. The status is 0.
# Expected: all 600 rows have the value of a serial loop.
# CONTROL=1 lets all rows read one file.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir rain
for index in {0..599}; do echo 2000 > "rain/$index.txt"; done
cat > model.c <<'C'
static double rain_factor = 1;
void initialize_model(void) { rain_factor /= 1000; }
double get_rain_factor(void) { return rain_factor; }
C
compile_library model.c libmodel.so
cat > script.py <<PYTHON
import ctypes, functools, metacomm, pathlib
@functools.cache
def load_model():
    library = ctypes.CDLL("./libmodel.so")
    library.get_rain_factor.restype = ctypes.c_double
    library.initialize_model()
    return library
def simulate_event(index):
    return load_model().get_rain_factor() * float(pathlib.Path(f"rain/{index}.txt").read_text())
if __name__ == "__main__":
    indices = [0] * 600 if ${CONTROL:-0} else list(range(600))
    results = metacomm.map(simulate_event, {"index": indices}, workers=1, output="out")
    print((results["value"][:] == [simulate_event(index) for index in indices]).sum())
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
report_script_acceptance 600 "the count of correct rows"
