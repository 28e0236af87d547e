# Stated limits are refused

Class: other. Found by: a trial (sizes and limits).
Test: `tests/cases/bugs/tables/stated_limits_are_refused.sh`.

## Symptom

Promise: a shared input directory may have 100,000 files; a type may have 64 dimensions.

Expected: neither is refused.

Observed: exactly 100,000 files give "it has more than 100000 entries", and a field of 63 or 64 dimensions gives
"nesting exceeds 64 levels"; both with status 2.

## Cause

SelectTree in src/table/member/staging/named_files.cc counts the directory itself as an entry. A record's field reaches
Type::Finish in src/datatype/type.cc with one level for each dimension (suspected). Both limits are confirmed by the
control.

## Fix

`SelectTree` does not count the directory itself. A memory type may nest as deep as its packed type plus 64 dimensions.

## Cost

None.
