# Recompute keeps old results

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/revisions/recompute_keeps_old_results.sh`.

## Symptom

The user corrects the variable MELT_FACTOR, which affects only the members with snow, and adds --recompute to the
command for the first time. Any correction that metacomm does not detect has the same effect.

Expected: every result has the corrected factor, or the command is refused.

Observed: "complete", status 0 and no warning. No member is computed again, and every result is the old one.

## Cause

ExperimentGuard::ResolveSavedResults discards only the units of earlier revisions, and a revision begins only at a
detected difference. The one unit that the context check repeats has no snow.

## Fix

--recompute begins a revision without any difference, unless it began the current one in the same environment.

## Cost

Repeating the command with another environment variable computes everything again.
