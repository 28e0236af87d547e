"""One model for table runs and metacomm.map. Each execution is an event, and its result has its id."""

import array
import json
import os
import sys
import time
from pathlib import Path

FLOW_LENGTH = 300
UNIT_SECONDS = float(os.environ.get("HISTORY_UNIT_SECONDS", 0.03))


def compute_flow(scale, rain, terrain):
    return [scale * rain[index % len(rain)] + terrain[index] for index in range(FLOW_LENGTH)]


def run_member(history_directory, unit, scale, rain, terrain):
    execution = int.from_bytes(os.urandom(7), "big")
    event = {"kind": "start", "time": time.monotonic(), "unit": unit, "execution": execution}
    with (Path(history_directory) / f"{os.getpid()}.jsonl").open("a") as file:
        print(json.dumps(event), file=file)
    time.sleep(UNIT_SECONDS)
    return {"execution": execution, "flow": compute_flow(scale, rain, terrain)}


def read_numbers(path):
    return [float(word) for word in Path(path).read_text().split()]


def run_table_member(history_directory, unit):
    inputs = read_numbers("scale.txt")[0], read_numbers("rain.txt"), read_numbers("terrain.txt")
    result = run_member(history_directory, int(unit), *inputs)
    Path("execution.txt").write_text(f"{result['execution']}\n")
    Path("flow.bin").write_bytes(array.array("d", result["flow"]).tobytes())


def run_map(history_directory, output_directory, configuration):
    import metacomm

    inputs = json.loads(Path("inputs.json").read_text())
    table = {"unit": range(len(inputs["scales"])), "scale": inputs["scales"], "rain": inputs["rains"]}
    shared = {"history_directory": history_directory, "terrain": inputs["terrain"]}
    metacomm.map(run_member, table, shared=shared, output=output_directory, config=configuration)


if __name__ == "__main__":
    {"member": run_table_member, "map": run_map}[sys.argv[1]](*sys.argv[2:])
