#!/bin/bash
# A script passes an int32 column of a DataFrame, as from a NetCDF or Parquet file, to pool.map. The function squares
# its item.
# Expected: 10000000000 for the item 100000, as from `map` and ProcessPoolExecutor. Iteration over a Series gives built-in numbers.
# CONTROL=1 passes list(series).
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import os

import metacomm
import pandas


def compute_area(width):
    return width * width


if __name__ == "__main__":
    widths = pandas.Series([10, 100000], dtype="int32")
    assert list(map(compute_area, widths)) == [100, 10000000000]
    with metacomm.Pool(output="out", workers=1, progress=False) as pool:
        print(*pool.map(compute_area, list(widths) if os.environ.get("CONTROL") == "1" else widths))
PYTHON
run_script
report_script_outcome "100 10000000000" "the areas"
