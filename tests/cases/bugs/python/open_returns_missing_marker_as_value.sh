#!/bin/bash
# An output is declared with missing=-9999. metacomm.open gives NaN for it, but only for a double and with NumPy. It gives
# -9999 as a value for type=long_double, and for any type in a Python without NumPy, which the wheel needs only for arrays.
# Breaks P10 and I18 (a missing value is NaN, None or masked).
# Expected: NaN or None.
# Cause: Field._decode_parts and Field._read_without_numpy (python/metacomm/results.py) do not apply the fill value.
# CONTROL=1 reads only the double, with NumPy.
source "$(dirname "$0")/../../lib/single_host.sh"

write_table 1
run_job $hang_timeout --workers 1 --table table.csv --output-column narrow=-,shape=scalar,missing=-9999 \
  --output-column wide=-,shape=scalar,type=long_double,missing=-9999 -- echo -9999
require_success "the run"
cat > script.py <<'PYTHON'
import sys
import metacomm

value = metacomm.open("out")[sys.argv[1]][:][0]
if value is not None and value == value:
    print(f"{sys.argv[1]} is {value} {sys.argv[2]};", end=" ")
PYTHON
package=$(python3 -c 'import metacomm; print(metacomm.__path__[0])') || report_setup_error "python3 lacks metacomm"
mkdir packages && ln -s "$package" packages/
python3 script.py narrow "with NumPy" > stdout || report_setup_error "the script has failed"
if ! is_control; then
  { python3 script.py wide "with NumPy" && PYTHONPATH=packages python3 -S script.py narrow "without NumPy"; } >> stdout ||
    report_setup_error "the script has failed"
fi
[ -s stdout ] && report_failure "$(cat stdout)"
report_pass "the missing value is no number"
