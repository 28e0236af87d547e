#!/bin/bash
# A function of metacomm.map reads the times of a big-endian file with numpy.frombuffer(data, ">M8[s]"), and returns them.
# 2020-01-01 is saved as a day of the year 2007305087, without an error. Durations (">m8") are swapped alike.
# Big-endian numbers, and the same times in a Pool, are right.
# Breaks P2 (dates and durations round-trip) and B4 (integers are exact).
# Expected: the returned times.
# Cause: annotate_times (python/metacomm/_fields.py) views the array as native int64 without converting its byte order.
# CONTROL=1 converts the array to the native byte order first.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import struct, sys
import metacomm, numpy

def simulate(seconds, is_control):
    times = numpy.frombuffer(struct.pack(">q", seconds), ">M8[s]")
    return {"peak_time": times.astype("M8[s]") if is_control else times}

if __name__ == "__main__":
    table = {"seconds": [1577836800], "is_control": [sys.argv[1] == "1"]}
    print(metacomm.map(simulate, table, output="out", workers=1, progress=False)["peak_time"][0][0])
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome 2020-01-01T00:00:00 "the saved time differs"
