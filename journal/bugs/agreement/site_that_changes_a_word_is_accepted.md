# Site that changes a word is accepted

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/agreement/site_that_changes_a_word_is_accepted.sh`.

## Symptom

One site has an outdated levee height, so its members print "flooded" in place of "safe".

Expected: every result is that of the master's data, or the job has a nonzero status.

Observed: status 0 and a warning that the change "may be rounding", with the results of both sites saved.

## Cause

ensemble/context/reproduction.cc fails a site only for the numbers in a text.

## Fix

A short text without numbers is compared by its words, apart from host and site names, paths, words with digits and
labelled metadata.

## Cost

Up to 32 repetitions, for at most 5 s, before words fail a site.
