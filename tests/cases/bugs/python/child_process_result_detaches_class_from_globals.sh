#!/bin/bash
# The function of metacomm.map stores its row's roughness in a global dict, and gets an instance of a script's class
# from a ProcessPoolExecutor. A method of the class reads the dict.
# Expected: the values of a serial loop, or a refusal.
# CONTROL=1 uses a ThreadPoolExecutor.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import concurrent.futures, metacomm, sys, time

IS_CONTROL = sys.argv[1] == "1"
PARAMETERS = {"roughness": 0.0}

class Reach:
    def compute_flow(self, depth):
        return depth / PARAMETERS["roughness"]

def prepare_reach():
    return Reach()

def simulate(roughness):
    time.sleep(roughness / 2)  # The script's own check runs while only unit 0 is saved.
    PARAMETERS["roughness"] = roughness
    upper_flow = Reach().compute_flow(8.0)
    executor_type = concurrent.futures.ThreadPoolExecutor if IS_CONTROL else concurrent.futures.ProcessPoolExecutor
    with executor_type(1) as executor:
        executor.submit(prepare_reach).result()
    return upper_flow

if __name__ == "__main__":
    table = {"roughness": [1.0, 2.0, 4.0]}
    print(metacomm.map(simulate, table, output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "[8.0, 4.0, 2.0]" "flows by roughness"
