# Reissue report after probed stop

Class: wrong answer. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/reissue_report_after_probed_stop.sh`.

## Symptom

Two workers answer 30 tasks. A worker leaves its loop when MPI_Probe shows the stop tag, sends the sum that it has
accumulated with the result's tag, and only then receives the stop message. One worker is killed once. The table is the
minimal one of docs/mpi-reissue.md.

Expected: the total 465, or a nonzero exit status.

Observed: exit status 0 and a smaller total, which lacks the tasks of the killed process.

## Cause

A probe does not end the open task, so Replay::CheckNewOutput (src/mpi/reissue/replay.cc) takes the report for a part of
the last answer. WorkerLog::FindLastAnswer (worker_log.cc) then returns nothing, whether the stop message is received
later or never, so MPI_Finalize checks nothing.

## Fix

Without a number in result_messages, a successful probe ends the answer, so the report is refused in its MPI_Send. With
a number, it was refused already.

## Cost

A worker that finds a message by a probe between two parts of an answer needs result_messages.
