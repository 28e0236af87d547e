#!/bin/bash
# A script rewrites forcing.txt before each call of its Pool, which is allowed. A call has two units. The site "away" starts
# after 33 calls, as after a queue wait, and has a $ROUGHNESS that multiplies its results by 7. The file is rewritten before the
# master selects a unit (LoggedInputs::HasChangedFile), or during its check. The script ends with status 0 and wrong values, and
# with no warning or one that says "may be harmless".
# Expected: a refusal, or no wrong value, since the site has failed its check before it has saved one.
# CONTROL=1 writes the file only once.
source "$(dirname "$0")/../../lib/python.sh"

write_ssh_site ''
sed -i -e "2i until [ -e $PWD/has_allocation ]; do sleep 0.1; done" -e 's/env -i /env -i ROUGHNESS=7 /' mock_ssh
cat > script.py <<'PYTHON'
import pathlib, subprocess, sys, time
import metacomm
def simulate_member(factor, seconds):
    time.sleep(seconds)
    roughness = float(subprocess.check_output("echo $ROUGHNESS", shell=True))
    return factor * int(pathlib.Path("forcing.txt").read_text()) * roughness
if __name__ == "__main__":
    wrong_counts, is_refused, rain = [], [], 0
    with metacomm.Pool(config="sites.toml", output="out", progress=False) as pool:
        # It makes 12 calls after the first one with a result of the other site, or after that site's failure.
        while not any(wrong_counts[:-12] + is_refused[:-12]) and len(wrong_counts) < 90:
            if len(wrong_counts) == 33:  # The script itself repeats a unit in the calls 1, 2, 4, 8, ...
                pathlib.Path("has_allocation").touch()
            if rain == 0 or sys.argv[1] == "0":
                rain += 1
                pathlib.Path("forcing.txt").write_text(str(rain))
            flows = pool.starmap(simulate_member, [(1.5, 0.3 if len(wrong_counts) >= 33 else 0.0)] * 2)
            wrong_counts.append(sum(flow != 1.5 * rain for flow in flows))
            is_refused.append("does not reproduce" in pathlib.Path("out/logs/stderr.log").read_text())
    print(sum(wrong_counts))
PYTHON
export ROUGHNESS=1
run_script "${CONTROL:-0}"
report_script_outcome 0 "$(grep -o 'site away.*harmless' stderr); the count of wrong values"
