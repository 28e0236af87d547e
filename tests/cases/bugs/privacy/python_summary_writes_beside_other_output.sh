#!/bin/bash
# A user computes a median over a colleague's results with metacomm.open(...).summarize. The field has 400 MiB, and the
# colleague's directories have mode 0755.
# Expected: the median, as the command `metacomm summarize` gives it to the same user.
# CONTROL=1 makes that parent writable for all.
source "$(dirname "$0")/../../lib/users.sh"

cat > owner/script.py <<'PYTHON'
import metacomm
import numpy


def make_grid(x):
    return numpy.full(1 << 20, x, "f4")


metacomm.map(make_grid, {"x": list(range(101))}, output="out", workers=2)
PYTHON
run_as_owner timeout $hang_timeout python3 script.py > log 2>&1 || report_setup_error "the run failed: $(tail -1 log)"
[ -z "${CONTROL:-}" ] || chmod 777 owner
run_as_other timeout $hang_timeout python3 -c '
import metacomm
print(metacomm.open("../owner/out").summarize("value", quantiles=[50])["quantile"].max())' > stdout 2> stderr
[ "$(cat stdout)" = 50.0 ] || report_failure "summarize fails for user $other_id: $(tail -1 stderr | sed "s,$work_directory/,,")"
report_pass "user $other_id gets the median"
