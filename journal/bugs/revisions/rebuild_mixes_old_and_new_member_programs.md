# Rebuild mixes old and new member programs

Class: wrong answer. Found by: work on the code (review of pinned code).
Test: `tests/cases/bugs/revisions/rebuild_mixes_old_and_new_member_programs.sh`.

## Symptom

Members run an installed solver, and only the last one a postprocessor too. The user rebuilds both during the run, and
changes the unit of their intermediate value. The last member gets the copy of the old solver and the new postprocessor.

Expected: that member is not saved with a value of neither build.

Observed: exit status 0, with one result of neither build.

## Cause

As in rebuild_mixes_old_and_new_child_programs, in `InstalledCode`.

## Fix

While a member gets the copy of a changed file, an attempt that uses code of a later build is a host fault that names
the file.

## Cost

Such members fail until the old build is restored, or a revision begins.
