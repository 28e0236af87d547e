# Output glob removes input before check

Class: other. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/output_glob_removes_input_before_check.sh`.

## Symptom

Promise: --check runs in the scratch directory; each member has the shared inputs.

Expected: a check can read the shared input observed.csv, although the output glob *.csv matches its name.

Observed: the file is removed between the command and the check. A comparison with it fails every valid member, and a
check of the form `! grep` passes without it.

## Cause

MemberRunner::RunCommands calls ScratchDirectory::RemoveUnchangedOutputs, which deletes the unchanged matches so that
they are not saved, before RunCheckCommand. Confirmed by the control.

## Fix

Unchanged inputs that match an output's glob stay in place, and the collector leaves them out.

## Cost

None.
