# Changed link beside cell file is missed

Class: wrong answer. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/changed_link_beside_cell_file_is_missed.sh`.

## Symptom

Each row's cell names the control file of its own basin. The model reads recharge.txt beside it, a link to
recharge_v1.txt. After the run, the user points the links to recharge_v2.txt, and appends rows. CONTROL=1 overwrites
recharge_v1.txt instead.

Expected: status 2.

Observed: status 0 without a warning, with both versions in one revision, as with release 0.3.0. Another instance of
files/edit_beside_cell_file_is_missed.

## Cause

MemberStager::StageCellFiles puts only the link's destination into cell_files, and that has not changed.

## Fix

A cell's file behind a link is reported and tested for modification under the link's name too.

## Cost

None known; not measured.
