#!/bin/bash
# The script maps a compiled model, sets a parameter through the model's setter, and maps it again with two more rows. A
# unit takes 6 s. The second call skips its check when it finds the saved rows, before any new row is saved.
# Expected: a refusal, as with short units; no new row is computed with the library's default.
# CONTROL=1 has units of 0.1 s.
source "$(dirname "$0")/../../lib/serial.sh"

cat > routing.c <<'C'
#include <unistd.h>
static double roughness = 1;
void set_roughness(double value) { roughness = value; }
double compute_stage(double flow) { return usleep(MICROSECONDS), roughness * flow; }
C
microseconds=6000000
[ "${CONTROL:-0}" != 1 ] || microseconds=100000
sed -i "s/MICROSECONDS/$microseconds/" routing.c
compile_library routing.c librouting.so
cat > routing.py <<'PYTHON'
import ctypes

library = ctypes.CDLL("./librouting.so")
library.compute_stage.restype = ctypes.c_double

def set_roughness(value):
    library.set_roughness(ctypes.c_double(value))

def compute_stage(flow):
    return library.compute_stage(ctypes.c_double(flow))
PYTHON
cat > script.py <<'PYTHON'
import metacomm, routing

metacomm.map(routing.compute_stage, {"flow": [1, 2]}, output="out", workers=2, progress=False)
routing.set_roughness(7)
results = metacomm.map(routing.compute_stage, {"flow": [1, 2, 3, 4]}, output="out", workers=2, progress=False)
print(results["value"][2:].tolist())
PYTHON
run_script
report_script_outcome "[21.0, 28.0]" "workers use the library's default roughness for the new rows"
