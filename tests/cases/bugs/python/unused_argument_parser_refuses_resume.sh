#!/bin/bash
# A script's model class has a constructor that parses the command line. The function is another of its methods. The
# user repeats the script with more workers.
# Expected: the saved results.
# CONTROL=1 repeats the same command line.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import argparse, dataclasses, metacomm

@dataclasses.dataclass
class Model:
    scale: float

    @classmethod
    def from_command_line(cls, parser):
        return cls(parser.parse_args().scale)

    def simulate(self, x):
        return self.scale * x

parser = argparse.ArgumentParser()
parser.add_argument("--scale", type=float, default=2.0)
parser.add_argument("--workers", type=int)
model, worker_count = Model.from_command_line(parser), parser.parse_args().workers
results = metacomm.map(model.simulate, {"x": [1, 2, 3]}, output="out", workers=worker_count, progress=False)
print(results["value"][:].tolist())
PYTHON
run_script --workers 1
require_success "the first run"
run_script --workers $((2 - ${CONTROL:-0}))
report_script_acceptance "[2.0, 4.0, 6.0]" "the repeated script"
