# An accepted variable skips a stage whose module reads it

Class: wrong answer. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/accepted_variable_skips_stage_whose_module_reads_it.sh`.

## Symptom

One export had old rows with the old value and new rows with the new one.

## Cause

Once any stage named the variable, only the stages whose own code named it ran again.

## Fix

`InputFileGuard::SelectStageVariables` also scans the files that each stage has read. If it cannot, the stage counts as changed.

## Cost

The master reads up to 256 MiB for each stage, once a variable has changed. Data files over 16 MiB are not scanned.
