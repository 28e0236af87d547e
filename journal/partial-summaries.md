# Where partial summaries live

## Problem

A partial at the master must be as durable as the log, also after a takeover at another site. No member may count twice or be absent, and ten times
the members may take at most twice the link bytes.

## Options

Only the chosen ones were built.

| Question | Option | Judgement |
|---|---|---|
| How does a partial reach the master? | A blob in the master's store | It needs its own replication to every holder of the log. |
| | The results of transfer units, 8 MiB each | Chosen. The spool, the link's queue and the replicas already handle them. A discarded partial stays in the log. |
| How does the log know a partial's members? | Records of their own, with the whole set | Each fold would log up to 1/32 of the study again, and a retry would need a second record in the same commit. |
| | The fold's plan, with its new members, its inputs and a checksum of their digests | Chosen. A partial that no longer matches is invalid for every reader, whichever records follow. |
| What if a group of `maximum_by` is spread over sites? | Fetch its members | All their bytes may cross, and none is released before the group ends. |
| | Reduce each site's members to one maximum | Chosen. The maximum is a stored field, so later folds read it as they read a member. |
| How do skipped rows count? | In the sites' partials | A change of a row's state would discard a partial. |
| | At the end, as members without elements | Chosen. Their partial has one cell, which stands for all. |

## Figures

A study on real processes had grids of 3,000 cells, six statistics and four thresholds, and four workers behind an emulated link of 2 Mb/s. One run each:

| Members | Their fields | Partials at the master | Run |
|---|---|---|---|
| 272 | 3.3 MB | 69 kB | 12 s |
| 2,681 | 32 MB | 689 kB | 95 s |

The longer run used spare capacity, 3% of the link, to send about ten partials. Only the last was needed. The number stops growing at about 32; the simulation
checks that 6,000 members leave at most twice as many as 600.

At first a fold always merged the site's partials, so the old and the new one had to fit together. A study of yearly maxima with quantiles then ended at a store of
700 kB. Sending the partials first when an estimate showed no room did not help: partials grow, and members finish while a fold waits. Now the store's refusal of a write withdraws
the folds that merge partials, and that study completes. A store of 300 kB with partials of about 110 kB still ends the run with a message, because members had taken three quarters of it.

Five bugs were seeded into the ledger. The simulation found four: a checksum without the digest, one without the weight, a group that gains a member, and a
transfer of which a dying master had logged only some chunks. The fifth only delays a discard that the checksum then causes.

For return levels, each partial drops the bins below its own level. [The last one](last-partial.md#omitting-low-values) also omits what its site's earlier partials make irrelevant.
