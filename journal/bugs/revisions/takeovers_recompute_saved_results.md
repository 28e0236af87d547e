# Takeovers recompute saved results

Class: lost data. Found by: work on the code (host history 30085 (K71)).
Test: `ContextCheckerTest.ResumeSavesResultsOnlyAfterItsVerdict`.

## Symptom

Saved results were computed again after two changes of master.

## Cause

A new master discarded the results of a context whose check had been interrupted.

## Fix

It no longer occurs: no check discards a saved result. A resumed context's results are held until its verdict, whichever
master gives it.

## Cost

None.
