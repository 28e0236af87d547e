# Reissue replay delivers later input early

Class: other. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/reissue_replay_delivers_later_input_early.sh`.

## Symptom

A worker waits with MPI_Waitany for new parameters (index 0), a stop message or a task. Rank 0 sends the parameters of a
generation only after it has every answer of the previous one, so each answer is determined by its task and the latest
parameters. The worker is killed once, in the first task of generation 3.

Expected: exit status 0 and the total 5500, as without the kill.

Observed: the job ends with "does not reproduce its last answer ... It depends on earlier tasks", which is false.

## Cause

Replay::ReleaseSteps (src/mpi/reissue/replay.cc) does not hold later inputs back until the repeated result has been
sent, although that result caused them. The last task of generation 2 and the parameters of generation 3 arrive
together, and the worker repeats that task with the wrong parameters.

## Fix

The replay holds a message back until the results that preceded it are repeated, or the program waits.

## Cost

None measured.
