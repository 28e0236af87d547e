#!/bin/bash
# As pool_accepts_differing_site_while_data_file_changes, but the late site is correct. The file is tested only when the master
# selects the unit. The script rewrites it before the repetition reads it, so the site "does not reproduce a saved result".
# Expected: no wrong value, and no refusal.
# CONTROL=1 writes the file only once.
source "$(dirname "$0")/../../lib/python.sh"

write_ssh_site ''
sed -i -e "2i until [ -e $PWD/has_allocation ]; do sleep 0.1; done" -e 's/env -i /env -i ROUGHNESS=1 /' mock_ssh
cat > script.py <<'PYTHON'
import pathlib, subprocess, sys, time
import metacomm
def simulate_member(factor, seconds):
    time.sleep(seconds)
    roughness = float(subprocess.check_output("echo $ROUGHNESS", shell=True))
    return factor * int(pathlib.Path("forcing.txt").read_text()) * roughness
if __name__ == "__main__":
    wrong_counts, rain = [], 0
    with metacomm.Pool(config="sites.toml", output="out", progress=False) as pool:
        while len(wrong_counts) < 55:
            if len(wrong_counts) == 33:  # The script itself repeats a unit in the calls 1, 2, 4, 8, ...
                pathlib.Path("has_allocation").touch()
            if rain == 0 or sys.argv[1] == "0":
                rain = 1 + 3 * rain % 17
                pathlib.Path("forcing.txt").write_text(str(rain))
            flows = pool.starmap(simulate_member, [(1.5, 0.3 if len(wrong_counts) >= 33 else 0.0)] * 2)
            wrong_counts.append(sum(flow != 1.5 * rain for flow in flows))
    print(sum(wrong_counts))
PYTHON
export ROUGHNESS=1
run_script "${CONTROL:-0}"
report_script_acceptance 0 "the correct site"
