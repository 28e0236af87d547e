#!/bin/bash
# A script reads a password from a file of mode 0600 into os.environ, as dotenv loaders do, for its own downloads. Its
# function starts a model with subprocess, and does not name that variable. The umask is 022.
# Expected: another user finds the value in no file.
# CONTROL=1 starts the script with the variable in its environment, so that only a digest is stored.
source "$(dirname "$0")/../../lib/users.sh"

marker=EXAMPLE-MARKER-7d41c2
run_as_owner sh -c "umask 077; cat > password" <<< $marker
cat > owner/script.py <<'PYTHON'
import os
import subprocess

import metacomm


def run_model(x):
    return float(subprocess.run(["echo", str(x)], capture_output=True).stdout)


with open("password") as file:
    os.environ["ARCHIVE_PASSWORD"] = file.read().strip()
print(metacomm.map(run_model, {"x": [1, 2, 3]}, output="out", workers=1).saved_count)
PYTHON
run_as_owner env ${CONTROL:+ARCHIVE_PASSWORD=$marker} timeout $hang_timeout python3 script.py > stdout 2> stderr
[ "$(cat stdout)" = 3 ] || report_setup_error "the script did not save 3 results: $(tail -1 stderr)"

paths=$(run_as_other grep -rlsF $marker ../owner)
[ -z "$paths" ] || report_failure "user $other_id reads the variable's value in" $paths
report_pass "no file that user $other_id can read has the variable's value"
