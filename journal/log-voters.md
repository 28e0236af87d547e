# Which holders vote, and what may a reader see?

## Problem

Trust rested on the inode of a lock file, which a block-level rollback keeps. With the master's disk rolled back while
its only current replica was paused, 70 acknowledged results were replaced. With no master running, `export` showed
unacknowledged results, 20 of 34 of which later changed. Takeover also needed a way to replace a holder.

## Voters

| Option | Outcome |
|---|---|
| Always wait for all three | Safe, but there is no takeover. |
| Gateways as witnesses | They store the commit point once a second, and may share the master's disk. |
| A mark for a clean stop | Wrong: two holders run on after it without the third, and one is rolled back to the mark. |
| A flag for trust in the agent's memory, and a separate protocol for spares | It leaves a hole: an old and a moved output directory can both be trusted as holder 0. |
| Votes belong to tokens in the agent's memory, and the log lists them | Chosen. A reboot, a rollback, a moved directory and a spare are one operation: replace a token. The old rules for trust were deleted. |

A replacement in one step is unsafe, since {A, C} of the old set and {B, D} of the new one do not meet. Removing first
lets an old A and a B that saw only the removal restart the voting. Adding first stops the job if the new holder dies at
that moment. Joint consensus has neither fault.

The cost is that a stopped job resumes only with all three holders, where two used to suffice.

The simulation found two faults in 7,000 seeds. A restart of the voting waited for a spare that was a previous voter,
and got no records as an unneeded spare (seed 1306). A holder whose `promise` and log were both damaged accepted an epoch
below that of its commit file, which only gave a fenced master the wrong error (seed 6551).

| Seeded bug | First seed |
|---|---|
| Commit without a replica | 2 |
| Any two holders elect a master | 0 |
| An elected master keeps its own log | 3 |
| Voters change without the previous ones | aborts |
| Readers see uncommitted records | 4 |
| A holder with a new token acknowledges; a rolled-back holder keeps its token | Missed by 200 seeds of independent faults; 4, with the compound fault `RollBackOnlyWitness` |

## Readers

Stopping at the commit position is right, but that file was synced once a second, so after a power loss a reader missed
acknowledged results. Reading on without replicas would need to know that no master runs, and that no sync has failed.
So the master now syncs the commit file before it acknowledges. That is a second sync per group, on another thread than
the next group's, so it adds latency and does not hold up the writes.

## Recovery and full disks

A gap can hide any record, and the master cannot know which. It therefore looks for the consequences: a type that is
unknown, a round after an incomplete one, a batch of an unknown generation. The generation that discards them records
the count of gaps, so a crash between the gap and that record is harmless.

On a full disk, the failed group is written again from its first byte, which is also right after a failed sync. Status
files need space too, so a reserve file is removed, and writing resumes only once it can be created again. Dispatch
pauses, because a spool on the same disk would otherwise take whatever space the user frees.
