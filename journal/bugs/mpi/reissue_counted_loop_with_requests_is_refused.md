# Reissue counted loop with requests is refused

Class: other. Found by: work on the code (MPI, with the random task farms of the tester of interfaces).
Test: `RequestThatPrecedesAGapIsNoSurplus` and `TaskAfterAStopValueOvertakesItsParameters` in `src/mpi/reissue/replay_test.cc`.

## Symptom

A worker requests each task, and takes its parameters after the first task of a generation. Its loop counts the tasks, or
ends at a stop value. After one or two restarts the job hangs, or ends with "its answer differs".

## Cause

A request before a filler counted as surplus even if its task preceded the omitted ones, so a later request was suppressed.
A stop value that a request followed was cut as an answered task. After any other stop value, the next task was refused.

## Fix

Only a task after the gap has a surplus request. The log keeps a message that only a request and then no task follows.
One task may overtake its prerequisites after an unanswered message.

## Cost

None measured.
