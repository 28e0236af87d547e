#!/bin/bash
# A script passes Pool.map instances of a dataclass that main() defines, and in another run dicts with a set of names.
# Each run is repeated without any change.
# Expected: each repetition prints the same results.
# CONTROL=1 uses a dataclass of the top level, and a sorted list.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import dataclasses, metacomm, sys

kind, is_control = sys.argv[1], sys.argv[2] == "1"

@dataclasses.dataclass
class Scenario:
    rain: float

def count_fields(item):
    return len(item if isinstance(item, dict) else vars(item))

def main():
    @dataclasses.dataclass
    class LocalScenario:
        rain: float

    gates = {"north", "south", "east", "west", "upper", "lower"}
    items = {"class": [(Scenario if is_control else LocalScenario)(1.0)],
             "set": [{"open_gates": sorted(gates) if is_control else gates}]}[kind]
    with metacomm.Pool(output=f"out_{kind}", workers=1, progress=False) as pool:
        print(pool.map(count_fields, items))

main()
PYTHON
refused_kinds=
for kind in class set; do
  PYTHONHASHSEED=1 run_script $kind "${CONTROL:-0}"
  require_success "the first run with a $kind"
  PYTHONHASHSEED=2 run_script $kind "${CONTROL:-0}"
  is_script_refused && refused_kinds+=" $kind" || require_success "the second run with a $kind"
done
[ -z "$refused_kinds" ] || report_failure "unchanged scripts are refused, with arguments of these kinds:$refused_kinds"
report_pass "both repetitions get their results"
