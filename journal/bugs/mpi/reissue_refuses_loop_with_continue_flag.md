# Reissue refuses loop with continue flag

Class: other. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/mpi/reissue_refuses_loop_with_continue_flag.sh`.

## Symptom

Before each task, rank 0 sends a flag with a tag of its own that says whether a task follows. A worker is killed once,
in its second task. It sends nothing but answers. CONTROL=1 kills no worker.

Expected: exit status 0 and the total 55.

Observed: after all tasks, MPI_Finalize ends the job with status 1: "left its loop after an MPI_Send".

## Cause

Replay no longer counts a receive of one other tag as asking for a task (is_specific), and WorkerLog::FindLastAnswer no
longer ends an answer there. Only a worker that has taken fillers is exempt.

## Fix

A last answer is suspect only if the process's replay omits a task, and this one's repeats them all.

## Cost

None measured.
