# Surviving worker keeps old shared input

Class: wrong answer. Found by: a trial (core).
Test: `tests/cases/bugs/api/surviving_worker_keeps_old_shared_input.sh`.

## Symptom

A C++ program reads a scale from a file on the master, and passes it to the workers as the shared input. The workers are
on a manual host, which `cancel` leaves running. The user cancels the job, corrects the file, and repeats `run` with
--recompute. One worker is in a long unit meanwhile.

Expected: every result of revision 2 has the new scale.

Observed: status 0 and no message; every later result of that worker has the old scale, and is saved in revision 2.

## Cause

RevisionChecker::CheckWorker restarts a worker of an earlier revision only while its site has no record in the new one,
or if its code differs. So the idle workers restart, and the busy one is admitted afterwards.
WorkerProcess::AcceptDescription replaces the shared input in that live process, where mc::GetSharedInput has a static
copy of the old one. So has any C or Fortran program that derives tables from it once. If the workers read the file in
main instead, the same worker ends the --recompute run with status 2.

## Fix

A worker that runs units in its own process restarts when it is admitted in another revision than before.

## Cost

One restart of each such worker for each new revision.
