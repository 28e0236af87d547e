# Resume with side effects accepts other thread count

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/agreement/resume_with_side_effects_accepts_other_thread_count.sh`.

## Symptom

Members write files outside their scratch directories, and their results depend on the thread count, which a resume
changes.

## Cause

No saved unit can be repeated and no peer is left, so the context became `kUnchecked`, with status 0.

## Fix

Such a resume is refused with its first batch, unless it differs only in `live_variables`.

## Cost

A resume in an allocation of another size needs `--accept-changes` if units have side effects.
