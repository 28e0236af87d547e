# Recompute keeps old results

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/recompute_keeps_old_results.sh`.

## Symptom

A finished table run has its workers at a site with its own `program`. The user corrects that program, and repeats the
command with --recompute.

Expected: the results are those of the corrected program, or the command is refused.

Observed: "complete", status 0 and no warning. Every result is that of the old program.

## Cause

ExperimentGuard::ResolveSavedResults in ensemble/master/experiment_guard.cc discards only results of earlier revisions,
and a revision begins only for a difference. A site's difference shows when its first worker is admitted, but the master
of a finished job exits before that. Any change that the master cannot see has this effect, such as another site's data,
a system library, or a shared input that only failed members have read.

## Fix

--recompute begins a revision without any difference, unless it began the current one in the same environment.

## Cost

Repeating the command with another environment variable computes everything again.
