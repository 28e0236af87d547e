#!/bin/bash
# A table run is cancelled when its 4 short members are saved, and its 4 long members, the large floods, have not ended.
# A script computes numpy.nanmean(metacomm.open("out")["peak"][:]).
# Expected: a ResultsWarning, as to_pandas() and to_xarray() give.
# CONTROL=1 reads the same values with to_pandas().
source "$(dirname "$0")/../../lib/python.sh"

write_table 8
echo 'order = "id"' > sites.toml
printf '[[site]]\nname = "home"\nworkers = 1\n' >> sites.toml
timeout -k 5 $hang_timeout metacomm run --quiet --output out --config sites.toml --table table.csv --output-column peak=-,shape=scalar -- \
  sh -c 'test {x} -le 4 || sleep 1000; echo {x}' > /dev/null 2>&1 &
wait_for_saved_count out 4
metacomm cancel out > /dev/null 2>&1
wait
cat > script.py <<'PYTHON'
import os
import warnings

import metacomm
import numpy

with warnings.catch_warnings(record=True) as caught_warnings:
    warnings.simplefilter("always")
    results = metacomm.open("out")
    peaks = results.to_pandas()["peak"] if os.environ.get("CONTROL") == "1" else results["peak"][:]
    assert numpy.nanmean(peaks) == 2.5
print(any(issubclass(warning.category, metacomm.ResultsWarning) for warning in caught_warnings))
PYTHON
run_script
require_success "script.py"
[ "$(cat stdout)" = True ] && report_pass "the partial results give a ResultsWarning"
report_failure "4 of 8 units have no outcome, and reading the field of all units gives no ResultsWarning"
