#!/bin/bash
# A Pool that release 0.3.0 began has two equal calls, whose items refer to the generator behind numpy.random, as the
# frozen distributions of scipy.stats do. The first is logged as that release does: with a copy of the generator.
# Expected: both later resumes print the same lines.
# CONTROL=1 passes the generator itself in the first run too.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import copy, metacomm, model, numpy, os

numpy.random.seed(1)
generator = numpy.random.mtrand._rand
item = [copy.deepcopy(generator) if os.path.isdir("uses_copy") else generator]
# The stored run has the digest of another machine's interpreter.
with metacomm.Pool(output="pool", workers=1, progress=False, accept_changes=True) as pool:
    for function, begin in [(model.double, 0), (model.negate, 10), (model.double, 20)]:
        pool.map(function, numpy.arange(begin, begin + 4))
    for _ in range(2 if os.path.isdir("is_resumed") else 1):
        result = pool.map(model.double, [item])[0][0]
        print(result is generator, result.get_state()[1][1])
PYTHON
python3 -c 'import sys; print(sys.stdin.read().split("MODULE = ")[1].split(3 * chr(34))[1], end="")' \
  < "$cases_directory/../released_runs/python_runs.py" > model.py
tar -xf "$cases_directory/../released_runs/0.3.0/python_interrupted.tar.xz" pool || report_setup_error "tar failed"
[ "${CONTROL:-0}" = 1 ] || mkdir uses_copy
timeout -k 5 $hang_timeout python3 script.py > stdout 2> stderr || report_setup_error "$(tail -n 1 stderr)"
rm -rf uses_copy
mkdir is_resumed
for index in 1 2; do
  timeout -k 5 $hang_timeout python3 script.py > "stdout$index" 2> stderr || report_failure "resume $index: $(tail -n 1 stderr)"
done
cmp -s stdout1 stdout2 && report_pass "both resumes printed $(xargs < stdout1)"
report_failure "the second resume printed $(xargs < stdout2); expected $(xargs < stdout1)"
