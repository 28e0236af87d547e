# Modflow header is saved as values

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/modflow_header_is_saved_as_values.sh`.

## Symptom

Promise: heads and concentrations of MODFLOW are read as time, layer, row and column.

Expected: these files give their values, or the member fails with a message that names MODFLOW.

Observed: the heads of a cross-section model (option XSECTION, which writes the layer -1), the concentrations of an MT3D
built in double precision, and a budget that starts with WELLS are not recognized. The message asks for a type. With it,
each record's header is saved as values, such as 1e-45 and 773.08, with exit status 0.

## Cause

ReadRecordHeader in src/table/output/formats/modflow.cc rejects a negative layer and MT3D's header of three integers and
a double, DescribeOtherFormat knows four budget names, and the fallback is raw. Confirmed by the control.

## Fix

Cross sections and MT3D's double-precision headers are read. A file with any label at the offset of a record header, or
with a suffix of MODFLOW, is raw only with `format=raw`.

## Cost

None measured.
