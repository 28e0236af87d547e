# End at given up site completes takeover

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/outages/end_at_given_up_site_completes_takeover.sh`.

## Symptom

The given-up site finished alone, and its end stopped the valid master as `complete`, with 48 of 150 results.

## Cause

Notices, the gateways' end of the launch and a supervisor's directive named only the launch.

## Fix

Each carries the takeover count of the log that has ended, and has no effect where a higher one is known. See ../../takeover-count.md.

The status still said `complete` with 79 of 150 results, which the case noticed only by chance. The second site had restarted the first one's agent, which became the master without a supervisor, and
mirrored its old `run_status.json`. An origin that becomes the master beside an ended status now removes it, and starts a supervisor.

## Cost

None.
