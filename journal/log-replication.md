# When may a master start with one replica?

## Problem

A record is saved on the master and on either replica. A master with an old disk must therefore hear both
replicas, but an old disk looks like a current one. Always waiting for both is safe, and makes every master
restart hang while one replica's host is down.

## Options

| Option | Outcome |
|---|---|
| Always wait for both | Safe; one dead replica blocks the job at the next master restart. |
| Proceed with one after a timeout | Loses acknowledged results; the simulation shows it at seed 3. |
| Proceed if the replica has promised no epoch above this disk's | Wrong, found by reasoning. A master that takes a high epoch and crashes before it reaches a replica has erased that evidence for its next start. |
| Proceed if this directory is not a copy, and the replica has promised nothing to another disk since this one last started it | Chosen. |

A directory is recognized by the inode number and creation time of its lock file, which a copy or a restored
backup changes. The same test makes an emptied or restored replica wait for the other replica's confirmation of the
epoch, so a fenced master gets no vote from it.

A block-level rollback keeps the identity, which is why [tokens](log-voters.md) have since replaced this rule.

## What the tests found

| Finding | Fix |
|---|---|
| A repair whose sync failed stayed readable in the page cache, below the commit position, so recovery did not write it again. The next power loss brought the damage back (two of the first 3,000 seeds). | The range is recorded in the promise file during the repair. |
| A replica asked the master for a record that the master had not yet repaired itself, and never asked again. | It retries every second. |
| Power loss, then damage after the stale commit position, with the current replica down: the master started with a short log. | A master without a commit file now waits for both replicas. With a stale file this remains in the same class as a block-level rollback, and the simulation injects it only in the mode that always waits for both. |
| The simulation moved the master to an empty host while a replica's disk was lost. | An error in the test: that is two lost disks. |

After these fixes, seeds 0 to 19,999 pass.

## Seeded bugs

Each was applied alone. The simulation ran from seed 0 for at most a minute.

| Bug | Simulation | Scenario tests |
|---|---|---|
| Acknowledge before the local sync | crashes | crash |
| No sync of a group | seed 0 | caught |
| No directory sync for a new segment | seed 1 | missed |
| Commit without a replica | seed 2 | caught |
| A replica acknowledges before its sync | seed 12 | missed |
| Recovery does not write the tail again | seed 1 | caught |
| No fencing | seed 0 | caught |
| Any one replica suffices for recovery | seed 3 | caught |
| The master's identity is ignored | missed | caught |
| An emptied replica votes at once | missed | caught |
| The longest log wins, whatever its epoch | seed 22 | missed |
| No deduplication | seed 0 | caught |
| A checkpoint is written before its commit | missed | missed at first; `CheckpointWaitsForItsCommit` was added |
| No background check | seed 0 | caught |
| The commit file is not written | seed 0 | caught |
| A failed sync is ignored | seed 1 | caught |
