# Distinct priorities stop master

Class: other. Found by: a trial (limits).
Test: `tests/cases/bugs/resources/distinct_priorities_stop_master.sh`.

## Symptom

With 1,500,000 distinct priorities, each master was replaced as hung, and no result was saved.

## Cause

Each value is a class. Each plan and each status visited or copied all classes, and the event loop declared them all in one callback.

## Fix

`ClassRegistry` updates the unfit units only for changed classes or host sizes, and lists the first thousand classes. `MasterCore` posts 4,096 classes at a time, and `EventLoop` serves its timers and sockets after 200 ms of posted callbacks.

This is partial. The case passed 4 of 4 at a load of about 40. In one run at 140 it saved results, but the master had been replaced twice.

## Cost

The status counts the units beyond those classes with the next one. The ETA covers only the planned classes, as before.
