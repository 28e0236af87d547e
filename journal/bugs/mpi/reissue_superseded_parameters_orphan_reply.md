# Reissue superseded parameters orphan reply

Class: wrong answer. Found by: a trial (plain use).
Test: `tests/cases/bugs/mpi/reissue_superseded_parameters_orphan_reply.sh`.

## Symptom

Each generation has persistent parameters, and some results get a reply. One kill gives 5 wrong answers of 20, with status 0.

## Cause

`WorkerLog::DropSupersededSteps` dropped old parameters and the gap after them, but kept the replies to that generation's
tasks. The worker took such a reply for a task.

## Fix

Nothing is dropped before a logged message that is neither a task, a result, a barrier nor persistent.

## Cost

Rank 0 keeps the parameters of each generation that has such a message.
