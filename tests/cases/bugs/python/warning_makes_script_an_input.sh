#!/bin/bash
# Units print a warning, with its source line, from the script and from a module. During the Pool's calls a comment is
# appended to both files, and cache_clear replaces the worker.
# Expected: 2 2 2, as in a serial loop, and the source lines in the worker's warnings.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools, warnings
@functools.cache
def get_scale():
    warnings.warn("the basin is dry")
    return 2
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, warnings
def simulate(rain):
    warnings.warn("the rain is light")
    return rain * model.get_scale()
with metacomm.Pool(workers=1, output="out") as pool:
    for cycle in range(3):
        print(pool.map(simulate, [0, 1])[1], end=" ")
        model.get_scale.cache_clear()
        for path in "model.py", "script.py":
            with open(path, "a") as file:
                file.write("# A comment.\n")
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
for text in "the basin is dry" "the rain is light"; do
  grep -rqF "warnings.warn(\"$text\")" stderr out --include='*.log' --include=stderr || report_failure "no warning has the source line of: $text"
done
report_script_acceptance "2 2 2 " "an edit after a warning"
