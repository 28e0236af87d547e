# The store

## The problem

A SFINCS member's depth grid takes 1.5 MB of a link, and 10 MB of each copy of the log. A basin study writes 20 times what its links carry. No codec closes that gap, so
the grids must stay at their sites, and the log must still decide what is saved.

Ten workers at one site, members of 1 s with 5 MB of random bytes each, and a link of 20 Mb/s with a delay of 80 ms. That is 20 times the link. One run each, on a machine
with a load average of 160 to 180 on 32 cores, so the times are noisy:

| | Members | Time | Workers in saved members | Log |
|---|---|---|---|---|
| `store=master` | 20 | 45.3 s | 6% | 96 MiB |
| `store=site` | 200 | 27.1 s | 96% | Below 1 MiB |

The workers' share is that of `metacomm status`, and includes the write and the sync of the blob.

## Decisions

None of the rejected options below was built or measured. They were rejected for the interleavings that are named.

**A blob's name has its unit and generation, and not only its digest.** With names by digest alone, all dry members share one blob. The master releases it for one unit, the deletion
waits behind a cut, another member finds the file present and sends its reference, and the deletion then arrives. Preventing that takes reference counts with leases at each store. With the unit and the generation in the name,
garbage stays garbage: a deletion is right at any later time, from any master. The cost is that equal fields are stored twice.

**The master judges files that the stores report.** A gateway cannot tell a losing execution from a result that waits in a spool. Collecting only after the run's end, as first
planned, would let duplicates and retries fill a store that holds a third of the study. A timeout would delete late results. So a file without an outcome is kept for as long as that takes.

**One file for each blob, and not one for each worker.** A store that is smaller than the study has to free single blobs. The cost is an inode and three syncs for each field, which suits
grids, and not a million fields of a few bytes.

**The reference is a field of the result.** A batch trailer or a log record of its own would have needed changes to the spool, the codec, fragments and the log's format. As a field with the blob's type in an attribute, none of those knows of it.

**The worker stores the field, after the attempt.** So tables, studies, Python and C share one path, and the check of a context samples the whole result before that.

**The check of a context fetches the reference's fields.** A sketch of 32 numbers in each result would need no transfer, but it takes a cell that is dry in one build for a difference of the whole water level. The full sample
is up to 300 KB, too much for each result. Repeating the unit at a peer, as first planned, fails after a resume, when the reference's context is gone.

**Readers use ssh, also while the job runs.** A second path through the gateways would serve only running jobs. The cost is that a fetch does not share the gateways' rate control, and that a manual site is not reached.

## What the simulation found

- A gateway that takes over from another lists the store at once. If its previous listing had just ended, it took a write in progress for abandoned, and removed its file.
- The first version passed without testing deletion or damage, because the simulated disk lists no subdirectories, and so every store seemed empty. The counter of unreadable blobs stayed at 0, which showed it.

Five seeded bugs each fail within the first seeds: no sync of a file, none of its directory, a verdict that is sent before its commit, the deletion of a blob without an outcome, and a gateway that keeps no copies.

## Not moved onto the store

The shared files, `InputMirror`, `FileMirror` and checkpoints keep their own transfers. Shared files need three things that the store lacks: the master as a source, a fetch in advance that is never evicted, and the bypass of a hung disk.
The two mirrors run between agents, which have no store.
