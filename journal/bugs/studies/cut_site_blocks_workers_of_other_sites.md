# Cut site blocks the workers of other sites

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/cut_site_blocks_workers_of_other_sites.sh`.

## Symptom

During a cut, five of another site's six workers only waited for files of the silent site.

## Cause

The dispatcher started a returned unit again at once, so the planner never saw it waiting, and never withdrew it.

## Fix

A unit whose stored input is unavailable waits behind the queue, for up to `reissue_timeout`.

## Cost

None known.
