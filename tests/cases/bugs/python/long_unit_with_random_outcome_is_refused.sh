#!/bin/bash
# A unit of 5 s makes an unseeded generator, and returns 1 if a levee fails, which has the probability 0.5. The script is run
# 16 times at once, each time with its own output directory.
# Expected: no run is refused.
# CONTROL=1 makes the unit short.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, random, sys, time

def sample_failure(seconds):
    time.sleep(seconds)
    return random.Random().randrange(2)

metacomm.map(sample_failure, {"seconds": [int(sys.argv[2])]}, output=sys.argv[1], workers=1, progress=False)
PYTHON
for index in {1..16}; do
  timeout -k 5 $hang_timeout python3 script.py "out$index" $((${CONTROL:-0} ? 0 : 5)) 2>> stderr && echo "$index" >> successes &
done
wait
refused_count=$(grep -c '^metacomm.errors.RefusedError: ' stderr)
((refused_count == 0)) || report_failure "$refused_count of 16 runs are refused: $(get_exception_line)"
[ "$(wc -l < successes)" = 16 ] || report_setup_error "a run has failed: $(tail -n 1 stderr)"
report_pass "none of 16 runs is refused"
