# Host without model disables site check

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/agreement/host_without_model_disables_site_check.sh`.

## Symptom

An ssh site has a variable that doubles every result, and one of its two hosts lacks the model.

Expected: the other host is checked, and the run ends with status 2.

Observed: If one host of a site lacks the model, the site's agreement check goes to that idle worker and is abandoned:
status 0 with 31 of 60 results doubled, and only the warning 'unit 0 fails when it is repeated'. No side effects; 0.3.0
gives status 2.

## Cause

context_relay.cc HandleTask picks the least active worker, which is the broken one, also for each repetition;
context_checker.cc counts its 'cannot execute' as a failure of the unit.

## Fix

After its attempts at one host have failed, the relay gives the task to another host, up to three. Later tasks avoid
those hosts.

## Cost

A unit that fails whenever it is repeated is tried three times as often at a site of several hosts.
