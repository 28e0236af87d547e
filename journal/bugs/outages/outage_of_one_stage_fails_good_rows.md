# Outage of one stage fails good rows

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/outages/outage_of_one_stage_fails_good_rows.sh`.

## Symptom

While one model's licence server was down, 51 of its 60 good rows failed.

## Cause

Any success of a worker confirmed its failures, also one of another stage.

## Fix

`StageHealth` holds them until a later execution of the same stage succeeds, with that stage's canary if its inputs still exist.

## Cost

Without such a canary, a bad row that is among its stage's last at a site waits from `silence_timeout` to 10 minutes for its last attempt, and four times as long if more rows fail than the site has workers. An outage that lasts longer still fails rows.
