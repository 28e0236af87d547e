# Site with other thread count is not checked

Class: wrong answer.
Test: `tests/cases/bugs/agreement/site_with_other_thread_count_is_not_checked.sh`.

## Symptom

Two sites differ only in `cores_per_worker`, and the model orders its reaches by thread. The means are 474, 58 and 578
instead of 10, 100 and 1000, with status 0.

## Cause

A context left out `*_NUM_THREADS`, so the sites were never compared.

## Fix

Thread counts other than 1 are part of a context, and so start a check.

## Cost

One repeated unit for such a site. A checkpoint is not continued with another thread count.
