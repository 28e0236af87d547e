# Edit beside cell file is missed

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/edit_beside_cell_file_is_missed.sh`.

## Symptom

A cell names the control file basin/model.nam, so the member gets the directory around it. The model reads
basin/recharge.txt, which the control file names. After the run, the user edits recharge.txt and appends rows.

Expected: status 2, with the name of the file or of the units.

Observed: status 0 without a warning. The first rows have the old recharge and the others the new, in one revision.

## Cause

ComputePathChecksum in table/member/staging/cell_files.cc covers only the path that the cell names, while
SelectMemberFiles stages the directory around it. MemberRunner::CheckInputUse reports no file of a cell.

## Fix

Each copied file of a cell that the member has read is reported as an ordinary input, with the digest of what was
copied.

## Cost

One record in the log for each such file.
