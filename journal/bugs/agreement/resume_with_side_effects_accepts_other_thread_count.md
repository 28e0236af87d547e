# Resume with side effects accepts other thread count

Class: wrong answer. Found by: developer, members.
Test: `tests/cases/bugs/agreement/resume_with_side_effects_accepts_other_thread_count.sh`.

## Symptom

A resume with another `OMP_NUM_THREADS` ends with status 0, and its summary names the site as not checked. So it is with `live_variables`.

## Cause

These variables always have their current values. A saved unit with side effects is never repeated, and no worker of the earlier context is left as a peer.

## Fix

Open. A refusal would stop each resume in an allocation of another size, although few results depend on the thread count.

To avoid it: keep the values, or add `--recompute`.

## Cost

None.
