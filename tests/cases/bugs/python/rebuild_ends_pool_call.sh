#!/bin/bash
# The units of one Pool.map run ./model. The user replaces it while that call runs.
# Expected: the script ends normally, with every result from the old version.
# CONTROL=1 does not replace the model.
source "$(dirname "$0")/../../lib/barrier.sh"

install_model() { printf '#!/bin/sh\necho %s\n' "$1" > new_model && chmod +x new_model && mv new_model model; }
cat > script.py <<PYTHON
import metacomm, os, subprocess, time

def simulate(rain):
    while rain > 0 and not os.path.exists("$barrier_path"):
        time.sleep(0.05)
    return int(subprocess.check_output("./model"))

if __name__ == "__main__":
    with metacomm.Pool(output="out", workers=1, progress=False) as pool:
        print(sum(pool.map(simulate, range(10))))
PYTHON
install_model 1
(wait_until $hang_timeout has_status out "status['saved_count'] >= 1" && { is_control || install_model 2; }; release_barrier) &
run_script
report_script_acceptance 10 "a call whose model is replaced"
