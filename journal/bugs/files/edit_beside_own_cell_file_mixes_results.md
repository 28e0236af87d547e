# Edit beside own cell file mixes results

Class: wrong answer. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/edit_beside_own_cell_file_mixes_results.sh`.

## Symptom

Each row's cell names the control file of its own basin, and the model reads recharge.txt beside it. During the run, the
user regenerates every basin's recharge.txt. CONTROL=1 lets the cells name the directories.

Expected: a nonzero status. Release 0.3.0 fails the later members.

Observed: status 0 without a warning, with results of both versions in one revision.

## Cause

MemberStager::StageCellFiles now tests IsModified only for what the cell itself names. A neighbour that the member reads
is reported with change_time 0, so the master does not check it as a path that has changed either.

## Fix

A member that has read a file beside its cell's is refused if that was modified after the run started.

## Cost

None known; not measured.
