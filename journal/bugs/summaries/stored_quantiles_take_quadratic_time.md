# Stored quantiles take quadratic time

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/summaries/stored_quantiles_take_quadratic_time.sh`, and `FoldTest.GrowingPartialIsWrittenAgainOnlyALogarithmicNumberOfTimes`.

## Symptom

With a fine `resolution`, ten times the members took about a hundred times the processor time.

## Cause

Each new bin was inserted into the middle of a sorted vector, and the whole partial was written again after each 1,024 members.

## Fix

New bins are appended, and sorted in once they are half as many as the others. `FoldAccumulator` writes a partial again only together with half as
many bytes. 5,000 members take 0.3 s, and 50,000 take 3.4 s.

## Cost

A tile's histograms may take half more memory while they are folded. A partial's bytes are unchanged.
