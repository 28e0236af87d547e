# Resume drops small reference of stage check

Class: wrong answer. Found by: a trial (stores and studies).
Test: `tests/cases/bugs/agreement/resume_drops_small_reference_of_stage_check.sh`.

## Symptom

A study's second stage reads a temporary file of 2 bytes, and the stores are unlimited. The master's site computes some
rows, and the job is cancelled. It is resumed with only the second site, whose variable changes that stage. The
references' data was deleted by the new master, so the stage is not checked, and the rows mix both values with status 0.
docs/agreement.md admits that only for inputs that are too large to keep, and advises a larger store_size.

## Cause

The references were only in memory, so a new master applied the logged releases to their data.

## Fix

The log has the references and their pinned units, before the plan that releases them. They also outlive a run that ends
with disputed results.

## Cost

One small record for each change of the references.
