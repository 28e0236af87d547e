#!/bin/bash
# One worker's units raise an exception whose message has a terminal escape sequence, as text from a data file may have.
# That worker is quarantined, and the user runs `metacomm status`.
# Expected: the status has no raw ESC byte.
# CONTROL=1 omits the ESC byte from the message.
source "$(dirname "$0")/../../lib/common.sh"

cat > script.py <<'PYTHON'
import os
import time

import metacomm

MESSAGE = ("" if os.environ.get("CONTROL") else "\x1b") + "[31mEXAMPLE-MARKER"


def compute_value(x):
    if os.environ["METACOMM_RANK"] == "1":
        raise ValueError(MESSAGE)
    time.sleep(0.2)
    return 1.0


metacomm.map(compute_value, {"x": list(range(400))}, output="out", workers=2)
PYTHON
python3 script.py > log 2>&1 &
wait_until $hang_timeout has_status out "status['quarantined_workers']" || report_setup_error "no worker was quarantined within $hang_timeout s"
metacomm status out > status.txt
grep -q EXAMPLE-MARKER status.txt || report_setup_error "the status does not have the message"
line_count=$(grep -c $'\x1b' status.txt)
((line_count == 0)) || report_failure "$line_count lines of the status have a raw ESC byte from a unit's message"
report_pass "the status has no raw ESC byte"
