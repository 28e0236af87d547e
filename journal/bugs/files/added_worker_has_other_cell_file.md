# Added worker has other cell file

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/files/added_worker_has_other_cell_file.sh`.

## Symptom

Cells name rain.txt. The user adds workers with `metacomm worker`, from a directory with an outdated copy of that file.
A second site with such a copy behaves alike.

Expected: the workers are turned away, or the run has status 2.

Observed: status 0 without a warning, and results of both copies in one revision.

## Cause

MemberStager::StageMember copies a cell's file without reporting it as a staged input, so
ContextChecker::ListDifferences finds none, and the context is agreed unchecked.

## Fix

Each file of a cell that a member reads is reported as an ordinary input, so the master compares its contents between
workers and sites.

## Cost

One record in the log for each such file.
