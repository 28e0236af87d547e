# Own marker is refused after chmod

Class: other. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/own_marker_is_refused_after_chmod.sh`.

## Symptom

Members have side effects, and the first one creates the empty file setup.done. The log keeps that path as missing,
since the job has written it. The user cancels, runs `chmod -R g+w` on the project, and resumes. The new change time
invalidates the writer mark, so the resume is refused because of "the new file setup.done", which all saved members but
the first have found.

Expected: status 0, and all 20 members are saved.

## Cause

`chmod` changed the marker's stamp, so no writer mark showed that the job had created it.

## Fix

The refusal of new markers is undone, so ../agreement/resume_with_side_effects_accepts_new_marker.md is open.

## Cost

None.
