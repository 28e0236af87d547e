# Reissue deadlocks when all tasks are sent first

Class: crash or hang. Found by: a trial (clients).
Test: `tests/cases/bugs/mpi/reissue_deadlocks_when_all_tasks_are_sent_first.sh`.

## Symptom

Rank 0 sends 200 tasks of 1 MiB with MPI_Isend, waits for those sends, and then receives the results, of 1 MiB each. No
process is killed. Release 0.3.0 documents that standard sends are buffered without a limit under [mpi_reissue].

Expected: the job ends, with exit status 0 or an error that names the limit.

Observed: No fault: rank 0 sends 200 tasks of 1 MiB, then collects the results: a silent deadlock. Unsafe by the MPI
standard, but 0.3.0 documents unlimited buffering and runs it; CHANGELOG has no upgrade step, and README's known issue
still says that memory grows.

## Cause

dfdc4ba9: SendWindows blocks both directions; MasterEndpoint knows both, but neither reports nor resolves it.

## Fix

Rank 0 doubles the limit if the sends to and from a worker are both blocked, or if nothing is received from a full window
for 15 s (`test_results_wait_for_a_slow_master`). It also forgets the blocked sends of a dead process.

## Cost

The limit of K50 holds only while the receiver takes a message every 15 s. A program that depends on buffering in one
direction waits 15 s for each doubling.
