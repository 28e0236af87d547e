# Reissue filler awaits reply

Class: crash or hang. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/reissue_filler_awaits_reply.sh`.

## Symptom

A worker counts its tasks, and awaits a reply to only some results. After a restart the job is refused or hangs: 14 of
163 random protocols with such replies did, each with a counted loop. None gave a wrong answer.

## Cause

A filler is the last task of its gap. If that task had a reply, each repetition waits for one, and the log has only one.

## Fix

The log cannot tell a reply from the end of a generation. So where a filler's task was followed by a possible reply, the rank
gets a complete replay instead (see reissue_report_before_barrier_is_used). If that is impossible, a blocking receive that
nothing can end is a refusal (`Replay::CheckDeadlock`).

A wider search, over 1,139 random protocols, also found two wrong answers: a wildcard receive took a filler for the reply.
`test_counted_loop_may_await_replies_to_some_results` has those, and polling workers.

## Cost

One more restart of the worker. A counted loop repeated as many tasks before.
