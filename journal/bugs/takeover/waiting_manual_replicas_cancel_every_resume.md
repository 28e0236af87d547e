# Waiting manual replicas cancel every resume

Class: false stop. Found by: an independent tester.
Test: `tests/cases/bugs/takeover/waiting_manual_replicas_cancel_every_resume.sh`.

## Symptom

Each `run --job` ended at once as cancelled, while manual replicas waited for it.

## Cause

The origin ignored their notice of the earlier launch only if it had no session itself.

## Fix

It also does if they have none.

## Cost

None.
