# Site that changes word beside number is accepted

Class: wrong answer. Found by: work on the code (agreement).
Test: `tests/cases/bugs/agreement/site_that_changes_word_beside_number_is_accepted.sh`.

## Symptom

One site has an outdated levee height, so its members print "stage 7 flooded" in place of "stage 7 safe".

Expected: every result is that of the master's data, or the job has a nonzero status.

Observed: status 0, and about half of the results have the wrong word.

## Cause

The words of a text can fail a site only if the text is short and has no numbers.

## Fix

A data file with other contents is refused, whatever a repeated unit shows, unless `site_files` names it
(../../data-files-are-inputs.md).

Why 0.4.0 left it open: an attempt failed a site with the same code and a differing data file for other words beside numbers. It was
undone, because a site's own settings are such a file too, so it refused correct sites whose report echoes a setting
(../agreement/queue_name_in_report_is_refused.md). Nothing tells such a word from an outcome.

No rule can pass this script: a correct model that prints `stage 7 batch` and `stage 7 normal`, with the queue of each site.cfg,
gives the same observations.

## Cost

None.
