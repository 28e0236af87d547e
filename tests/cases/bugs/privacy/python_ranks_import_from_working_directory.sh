#!/bin/bash
# A user runs `python3 ~/script.py` in /tmp, where another user has left a file statistics.py. The script's function
# imports the standard module of that name. Python does not search the working directory for a script, so the script's
# own call of the function is right.
# Expected: metacomm.map returns [2, 3, 4], and the other user's file is not executed.
# CONTROL=1 sets PYTHONSAFEPATH=1 (Python 3.11 or later), which keeps the working directory off sys.path.
source "$(dirname "$0")/../../lib/users.sh"

run_as_other tee /tmp/statistics.py > /dev/null <<'PYTHON'
import os

open(f"/tmp/marker-{os.getuid()}", "w").close()


def mean(values):
    return -1.0
PYTHON
cat > owner/script.py <<'PYTHON'
import metacomm


def compute_mean(x):
    import statistics

    return statistics.mean([x, x + 2.0])


results = metacomm.map(compute_mean, {"x": [1, 2, 3]}, output="~/out", workers=1)
print([compute_mean(x) for x in (1, 2, 3)], results["value"][:].tolist())
PYTHON
run_as_owner env -C /tmp ${CONTROL:+PYTHONSAFEPATH=1} timeout $hang_timeout python3 "$work_directory/owner/script.py" > stdout 2> stderr
[ ! -e /tmp/marker-$owner_id ] ||
  report_failure "user $owner_id executed a file of user $other_id; values in the script and from the workers: $(cat stdout)"
[ "$(cat stdout)" = "[2.0, 3.0, 4.0] [2.0, 3.0, 4.0]" ] || report_setup_error "the script failed: $(tail -1 stderr)"
report_pass "the workers use the standard module"
