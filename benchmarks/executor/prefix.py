"""Measures the share of a table run's saved results that form a prefix, then ends the run with a limit."""

import argparse
import json
import subprocess
import tempfile
import time
import warnings
from pathlib import Path

import metacomm

UNIT_TIME_COUNT = 50


def list_saved_units(output_directory: Path) -> list[int]:
    try:
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            texts = metacomm.open(output_directory)["stdout"][:]
    except (metacomm.Error, KeyError):  # No result is saved yet.
        return []
    return [unit_id for unit_id, text in enumerate(texts) if text is not None]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", help="default: one site with 64 workers")
    parser.add_argument("--rows", type=int, default=64000)
    parser.add_argument("--seconds", type=float, default=1, help="duration of each unit")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        table, output = Path(directory, "table.csv"), Path(directory, "output")
        table.write_text("seconds\n" + f"{options.seconds}\n" * options.rows)
        sites = ["--config", options.config] if options.config else ["--workers", "64"]
        command = ["metacomm", "run", "--quiet", "--output", str(output), "--table", str(table), *sites]
        process = subprocess.Popen([*command, "--", "sleep", "{seconds}"])
        while not list_saved_units(output):
            time.sleep(options.seconds / 4)
        time.sleep((UNIT_TIME_COUNT - 1) * options.seconds)
        shares = []
        for _ in range(10):
            unit_ids = list_saved_units(output)
            shares.append(sum(index == unit_id for index, unit_id in enumerate(unit_ids)) / len(unit_ids))
            time.sleep(options.seconds / 2)
        subprocess.run(["metacomm", "limit", output, str(len(unit_ids))], check=True, capture_output=True)
        assert process.wait() == 0 and list_saved_units(output) == [*range(len(unit_ids))]
    print(json.dumps({"saved_count": len(unit_ids), "prefix_shares": [round(share, 3) for share in shares]}))


if __name__ == "__main__":
    main()
