#!/bin/bash
# Between a Pool's calls, the script points a link at another file, lengthens a file, or rewrites a parameter file with the
# extension .py. A module caches in a dict what it has got from Path.resolve, os.path.getsize or runpy.
# Expected: 1 2 3, as in a serial loop. A changed Python file counts as code, so it may be refused.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import os, pathlib, runpy
values = {}
def load_value(method):
    if method == "link":
        return int(pathlib.Path("latest").resolve().read_text())
    return os.path.getsize("rain.bin") if method == "size" else runpy.run_path("input/parameters.py")["SCALE"]
def simulate_member(factor, method):
    if not values:
        values[method] = load_value(method)
    return factor * values[method]
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, pathlib, sys
method = sys.argv[1]
with metacomm.Pool(workers=1, output=f"out_{method}", shared={"method": method}) as pool:
    for cycle in (1, 2, 3):
        pathlib.Path("latest").unlink(missing_ok=True)
        pathlib.Path("latest").symlink_to(f"input/{cycle}.txt")
        pathlib.Path("rain.bin").write_bytes(bytes(cycle))
        pathlib.Path("input/parameters.py").write_text(f"SCALE = {cycle}")
        model.values.clear()
        print(pool.map(model.simulate_member, [0, 1])[1], flush=True)
PYTHON
mkdir input
for cycle in 1 2 3; do echo "$cycle" > "input/$cycle.txt"; done
for method in link size python; do
  run_script "$method"
  values=$(xargs < stdout)
  [ "$method $values" = "python 1" ] && is_script_refused && grep -q input/parameters.py stderr && continue
  [ "$exit_status $values" = "0 1 2 3" ] || report_failure "$method: exit status $exit_status; expected 1 2 3, got $values"
done
report_pass "no value is outdated"
