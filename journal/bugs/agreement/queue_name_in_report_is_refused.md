# Queue name in report is refused

Class: other. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/agreement/queue_name_in_report_is_refused.sh`.

## Symptom

Each site's site.cfg names its own batch queue. The model prints that name in the header of its text report. All numbers
are equal.

Expected: status 0, as in release 0.3.0.

Observed: The same with a text report that echoes a word of site.cfg (queue: batch) beside equal numbers: status 2.

## Cause

src/ensemble/context/reproduction.cc, MeasureEffectsOfOtherData (57d33278): any differing data file, also a site's own
settings, is taken for the cause of other words.

## Fix

The rule is undone. Other bytes, words beside numbers and varying fields give at most a warning again.

## Cost

../agreement/site_that_changes_word_beside_number_is_accepted.md is open again.
