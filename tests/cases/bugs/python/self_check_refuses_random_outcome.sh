#!/bin/bash
# The function makes an unseeded generator, and returns 1 if a levee fails, which has the probability 0.5. Independent
# runs are made for 70 s, at most 60 of them.
# Expected: no run is refused.
# CONTROL=1 returns the random number itself.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, random, sys

IS_CONTROL = sys.argv[1] == "1"

def sample_failure(probability):
    number = random.Random().random()
    return number if IS_CONTROL else int(number < probability)

metacomm.map(sample_failure, {"probability": [0.5] * 4}, output="out", workers=1, progress=False)
PYTHON
for ((run_count = 1; run_count <= 60 && SECONDS < 70; ++run_count)); do
  rm -rf out
  run_script "${CONTROL:-0}"
  is_script_refused && report_failure "run $run_count is refused: $(get_exception_line)"
  require_success "run $run_count"
done
report_pass "none of $((run_count - 1)) runs is refused"
