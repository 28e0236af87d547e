# Pool recompute keeps results of edited file

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/pool_recompute_keeps_results_of_edited_file.sh`.

## Symptom

A Pool's function reads rain.txt. The user edits the file, is refused, and adds recompute=True, as the refusal advises.
A unit takes 5 s.

Expected: the results of the new file.

Observed: no error or warning, and nothing is computed: the Pool returns the results of the old file. Units under 5 s
give the same values, with a warning. metacomm.map computes them again.

## Cause

For a Pool, InputFileGuard::ListChangedFiles skips data files, so the master begins no revision and discards nothing.
recompute=True also turns off the comparison in CallMatcher::MatchCalls.

## Fix

--recompute begins a revision without any difference, unless it began the current one in the same environment. It
withdraws a Pool's logged calls.

## Cost

Repeating the command with another environment variable computes everything again.
