#!/bin/bash
# Promise: heads and concentrations of MODFLOW are read as time, layer, row and column.
# Expected: these files give their values, or the member fails with a message that names MODFLOW.
# CONTROL=1 writes the layer 1, single-precision concentrations, and a budget that starts with STORAGE.
source "$(dirname "$0")/../../lib/formats.sh"

"$python" - "$(select_variant 0 1)" <<'PYTHON'
import struct, sys
is_control = sys.argv[1] == "1"
values = [10.5, 11.5, 12.5, 13.5, 14.5, 15.5]
layer, real_code, budget_name = (1, "f", b"STORAGE") if is_control else (-1, "d", b"WELLS")
open("model.hds", "wb").write(struct.pack("<2i2f16s3i6f", 1, 1, 1, 1, b"HEAD".rjust(16), 3, 2, layer, *values))
open("model.ucn", "wb").write(
    struct.pack(f"<3i{real_code}16s3i6{real_code}", 1, 1, 1, 1, b"CONCENTRATION".ljust(16), 3, 2, 1, *values))
open("model.cbc", "wb").write(struct.pack("<2i16s3i6f", 1, 1, budget_name.rjust(16), 3, 2, 1, *values))
PYTHON
expected="10.5 11.5 12.5 13.5 14.5 15.5"
run_array_member model.hds ,type=float
check_outcome "cross-section heads" v "$expected" MODFLOW
run_array_member model.ucn ",type=$(select_variant double float)"
check_outcome "concentrations" v "$expected" 'MODFLOW|MT3D'
run_array_member model.cbc ,type=float
check_outcome "budget" v "$expected" MODFLOW
report_findings
