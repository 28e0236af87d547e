# Shared data and checkpoints between hosts

## The problem

Everything that a site's hosts had in common left its two gateways once for each receiver, and every checkpoint went into them.

| Release 0.4.0 | Cause |
|---|---|
| 10 of 24 members with checkpoints of 100 MB continued after a kill; 85 of 9,600 would at the lab's site | Two gateways, a quarter of `spool_size` and of one thread's time |
| 96 workers on 24 hosts waited 33 s for 8 MB, which one interface sends in 0.3 s | The dispatcher sent the shared input to each worker, 120 copies with its repetitions |
| 24 hosts waited 26 s for a file of 50 MB, which takes 2 s | 13 copies from one gateway |
| Shared files used 40% of a link of 1 Gb/s | A window of 8 MiB |

## Figures

`benchmarks.transfers`, alternately, three runs each on 32 idle cores, with several scenarios side by side. Times run from the command's start to the last member's.

| Scenario | 0.4.0 | Now | Limit |
|---|---|---|---|
| `shared-input` | 33.1 s (32.1-35.7) | 2.4 s (2.0-2.7) | 0.3 s for a copy, after a start of about 1 s |
| `shared-file`, while the gateways' hosts were in the trees | 25.6 s (25.0-26.4) | 8.9 s (4.9-8.9) | 2.0 s for a copy; 4.0 s in a binary tree |
| `small-files` | 14.8 s (14.4-15.1) | 12.1 s (11.7-12.2) | 8.9 s of link |
| `link-inputs` | 398 Mb/s (396-401) | 1,000 Mb/s (1,000-1,002) | iperf3: 997-1,008 |
| `link-results` | 1,000 Mb/s | 1,000 Mb/s (997-1,000) | iperf3: 1,000 |

So each change shows by itself: the window in `link-inputs`, the tree in `shared-file`, the detached shared input with the tree in `shared-input`, and the worker's window over several files in `small-files`.
Those files were on a tmpfs, so the gain of the single sync is not in the figure. Results needed no change. The channel's 32 MiB cover 1 Gb/s at this delay, and will limit a pair of gateways from about 1.6 Gb/s.

On a machine with a load average of 100, one or two runs each:

| Scenario | Before | Now |
|---|---|---|
| `checkpoints-neighbors` | 10 of 24 continue; a kill costs 24 s, at most 35 s | All; 5.7 and 6.2 s, at most 7.3 s, with an interval of 10 s |
| `checkpoints-store` | 10 of 24; 26 s, at most 35 s | All; 5.1 s, at most 5.4 s |
| `shared-file`, with the gateways' hosts outside the trees | 27.7 s | 6.0 s (5.5-6.4) in three runs; no host sends more than two copies |
| `checkpoints-1gb` | | Both continue; 13 s, at most 19 s |
| The same without a store, on the two hosts of the gateways | Both continue; 36 s | Both; 33 s |

A kill costs the checkpoint's age and the time to load it. At 1 GB, the copies and checksums on both sides take as long as this short interval. Without a store or a neighbor, the gateway's quarter of the time remains the limit.

## Decisions

The rejected options were not built.

**A binary tree, not a chain.** A chain sends one copy through each interface instead of two, but one slow host delays all behind it, and 300 hops add their latencies. A heap repairs a loss by moving one leaf.

**Chunks are pulled.** A push needs a position for each child, and a rule for hosts that join late or change their parent. With requests, a new parent simply gets the unanswered ones, and whatever a host lacks it requests in turn.

**The agent relays, not a worker.** A worker restarts after each failed unit, and its files are observed. All workers of a host are often killed together, and the checkpoints that they held would be missing just when their successors ask.

**The relay has its own cache.** It could read the workers' copy, but a member may have modified that through a link. The price is a second, temporary copy on the half of the hosts that have children.

**The gateways still come first for checkpoints.** Neighbors end with the allocation, which is the commonest loss. So a checkpoint goes to a neighbor only if the gateways are full, or would be late by their measured rate. A fixed queue length would
have sent most small checkpoints away, since a site's members save at the same moments.

**Direct writes need `store_directory`.** The default directory is in the home directory, whose quota `statvfs` does not show. A terabyte of checkpoints there would stop the spool and the members. For the same reason, a host that shares
the gateways' disk is no neighbor. Such a site keeps the old limit, and its warning names the setting.

**The gateway stays the index of direct writes.** It already orders replacements, discards and space, and its slots bound the writers on the file system. It only creates the file and writes the header.

**Checkpoints and shared files did not become blobs.** A blob belongs to a unit's result, is routed through one gateway, and is deleted on the master's verdict. A checkpoint is replaced every two minutes, also during a cut, and a shared file has the master as its source
and no unit. Each would have needed its own rules inside the store's server, so they keep their protocols. `InputMirror` and `FileMirror` are unchanged too.

## Wrong guesses

- The first run of the tree used no agent at all. Workers expected the id 0 of their agent, and agents had since been given ids for site supervision. So no worker of such an agent had used its tunnels either, and every test had passed.
- The tree seemed to send four copies from one host. That host ran a gateway too, which sent one to its root and one to its sibling. Such hosts now stay out of the trees.
- On the loaded machine `link-inputs` reached 77% to 81%, and compression was suspected. On idle cores the rate is the same with and without it.
- With 99,000 files, the launcher spent longer in `nlohmann::ordered_json`, whose insertions are linear, than the link needed for the files.

## Not done

Equal `--input` files at different paths are still sent for each member. Sharing them by their contents would make a member's input depend on the files of other rows, so an edit of one row would change the hashes of others.
It needs a substitution below the input's hash.
