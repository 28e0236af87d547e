# Takeover loses confirmed commands

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/outages/takeover_loses_confirmed_commands.sh`.

## Symptom

A confirmed `retry` was lost in a takeover, and the discarded results were final.

## Cause

Only the results of the given-up records were kept.

## Fix

A holder that gives up records queues their retries again, for the units that both logs have, and lists the other commands. The status names
those.

## Cost

A unit that the other site has retried too runs a third time.
