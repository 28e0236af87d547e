#!/bin/bash
# The script maps a compiled model, sets a parameter through the model's setter, and maps it again with recompute=True. A
# unit takes 6 s.
# Expected: results for the parameter that was set, or a refusal.
# CONTROL=1 has units of 0.1 s.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > routing.c <<'C'
#include <unistd.h>
static double roughness = 1;
void set_roughness(double value) { roughness = value; }
double compute_stage(double flow) { return usleep(MICROSECONDS), roughness * flow; }
C
sed -i "s/MICROSECONDS/$(is_control && echo 100000 || echo 6000000)/" routing.c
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
results = metacomm.map(routing.compute_stage, {"flow": [1, 2]}, output="out", workers=2, progress=False, recompute=True)
print(results["value"][:].tolist())
PYTHON
run_script
report_script_outcome "[7.0, 14.0]" "workers use the library's default roughness"
