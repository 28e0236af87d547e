# Old listing beside cell file refuses resume

Class: other. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/old_listing_beside_cell_file_refuses_resume.sh`.

## Symptom

A cell names basin/model.nam, and basin also has model.lst from a run by hand. Each member overwrites its copy of that
listing, and then extracts the result from it. The user runs the model by hand once more, and appends rows. CONTROL=1
omits the second run by hand.

Expected: status 0, with every member saved.

Observed: status 2, "differs ... in: file basin/model.lst (modified ...)".

## Cause

MemberRunner::CheckInputUse reports a cell's file as an input if its path is in private_reads, also when the member has
truncated it before.

## Fix

A cell's file that the member has truncated or removed before any read is no input.

## Cost

None known; not measured.
