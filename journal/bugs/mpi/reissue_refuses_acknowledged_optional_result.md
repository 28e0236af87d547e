# Reissue refuses acknowledged optional result

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/mpi/reissue_refuses_acknowledged_optional_result.sh`.

## Symptom

A worker requests each task, some tasks have no result, and rank 0 acknowledges each result. The worker is killed once.

Expected: exit status 0 and correct results.

Observed: Requests, optional results and acknowledgements: a kill gives 'its answer differs' at 8 of 12 kill points
(0.3.0: 2). With MPI_Iprobe it regressed since an earlier build. preflight refuses the program (minor).

## Cause

Only a gap of one task was restored before an acknowledgement, and tasks without a result make longer gaps.

## Fix

That of mpi/reissue_wildcard_reply_is_taken_for_task.

## Cost

As there.
