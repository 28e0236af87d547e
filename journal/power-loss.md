# Power loss on real disks

## The question

Do stored fields, partial summaries, the compressed log with its `.checked` notes and planner index, and the compressed spool keep every acknowledged
result through a real loss of unsynced writes? Killing processes on one machine cannot show that, since the page cache survives, and the simulators see only
the files that go through `FileSystem`. It takes separate machines whose disks drop unsynced writes: 7, for a master, two replicas and two sites.

## Method

Seven virtual machines of 2 cores, for 20 minutes, with all data on ext4 with `noauto_da_alloc`. A power loss killed a machine's processes and dropped
its unsynced writes, and its commands were repeated 1 or 2 s later. Both sites were manual, with two gateways each and 10 workers in all for each job.

| Job | Members | Replicas |
|---|---|---|
| Table | A series of 12 kB in the log; a grid and a file of 1 kB or 1.5 MB with `store=site` | 2 |
| Study | Two stages with temporary fields, a file of 20 kB in the log, and two summaries, one with `maximum_by` and `largest` | 2 |
| Large study | The same with 600 kB: a log of 1.8 GB, so that it has a `.checked` note and a planner index | 0 |

Each execution also saved a random number, so a result that is lost and computed again differs. A loop on the master's and the replicas' hosts recorded those numbers from
`export` on another disk, for saved and provisional rows. As a control, it kept writing an unsynced file, which had its contents at none of the restarts.

| Series | Disk limit | All machines | The master's site | The other site | Master | Replica | Gateway | Workers only |
|---|---|---|---|---|---|---|---|---|
| 1 | 600 operations/s, 60 MiB/s | 4 | 7 | 7 | 6 | 6 | 5 | 2 |
| 2 | 250 operations/s, 15 MiB/s | 2 | 0 | 6 | 4, for 20 s each | 0 | 9 | 0 |

## Results

| Job and series | Losses before its end | Takeovers | Results | Recorded before the last of those losses | Lost or changed |
|---|---|---|---|---|---|
| Table, 1 | 24 | 3 | 6,000 | 5,963 | 0 |
| Study, 1 | 26 | 3 | 6,000 | 6,000 | 0 |
| Large study, 1 | 37 | | 6,000 | 4,489 | 0 |
| Table, 2 | 19 | 2 | 3,000 | 2,672 | 0 |
| Study, 2 | 19 | 2 | 3,000 | 2,938 | 0 |

Every job ended with status 0 and no failed member, and `verify --stored-fields` passed. Every series, stored grid and saved file equals a serial recomputation. All
six summaries equal NumPy's in each cell: exactly, and the standard deviation within 1e-12. So each member counted once. The losses did empty `.checked` notes, the planner index, `log/latest`, copies of
blobs, and the gateways' inputs, and each job went on without them.

## What this does not show

- A missing sync of a directory. On this file system any sync also commits all creations and renames. By reading, a blob's three syncs cover its contents,
  its entry and its directory's entry, and `WriteToken` syncs the store's ancestors.
- That the spool kept every entry. A lost one is computed again before `export` shows it. No damaged entry became a result.
- In series 1, a changed provisional row in the first three to four minutes. The loop at first recorded only saved rows, which the studies did not yet have.
- Sites that start with ssh or a batch system, network file systems, checkpoints, and blocks that are written in part.

## Findings

**Copies of code were renamed without a sync.** We found this by reading. A launch keeps its copies of the model, and runs a copy if the original differs from it. So
a host that lost power just after making a copy, and returned to the same launch, would run an empty file. We emptied the copies of a running job by hand: one job stalled with
`Exec format error`, and one ended with status 2 and called its unchanged script modified. Neither saved a wrong result. Manual sites make new copies at each start, so the machines
above could not show it. `CopyAndSyncFile` now syncs each copy; 15 MB take about 30 ms. The job's `config.toml` and the master's variables are now synced too. The latter is only a
precaution: a replica's copy is still unsynced, and is removed and sent again at each start.

These remain, and lose nothing:

- The status files are not synced. After a power loss that follows the end, `status` says `interrupted` beside `saved 6000 of 6000`.
- A power loss while a summary is written leaves an empty `summaries/NAME.nc.partial-PID` beside the complete file.
- If a replica's host completes a job at manual sites while the original host is down, `run` there then waits for the replicas until each host's command is repeated.
  [The manual](../docs/takeover.md) says so, but the message does not. The repetition took 8 s.
