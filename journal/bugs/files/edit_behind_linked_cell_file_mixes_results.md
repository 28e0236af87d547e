# Edit behind linked cell file mixes results

Class: wrong answer. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/edit_behind_linked_cell_file_mixes_results.sh`.

## Symptom

The cells name rain/current/N.txt, where rain/current is a link to rain/v1. During the run, the user regenerates those
files. CONTROL=1 makes rain/current a directory.

Expected: a nonzero status.

Observed: status 0 without a warning, with results of both versions in one revision.

## Cause

In MemberStager::StageCellFiles, AddCopy returns false for the named target, which is behind a link, before IsModified
is tested; and the link's destination is not IsNamedBy the cell.

## Fix

A cell's file behind a link is reported and tested for modification under the link's name too.

## Cost

None known; not measured.
