# Stored results through one site's gateways

Without a shared file system, a site of the [basin study](basin-study-run.md) stored about 1,200 results a second, and its gateway reached 1.2 GB. The goals are 10,000, or the disk's rate, and 512 MB.

## The benchmark and the limit

`build/bin/store_load DIRECTORY` runs the real master and two real gateways. Its 9,600 workers are the real state machines, behind 300 hosts' tunnels. Each member reads a stored
field, sleeps for 0.5 s in the median, and stores a temporary field of 4 kB. One in 400 has 2 to 16 cores. Without any wait, they would give about 14,000 results a second.
It checks each reply's status and each chunk's checksum, and counts the results that the master has saved. It has no planner, so no `StoreLimit`.

A C program gave the limit of one file for each blob, on an idle machine of the full-size run (ext4, one run each):

| 4,300 bytes, written in one directory and renamed into another | Files per second |
|---|---|
| 16 threads; a sync of the file and of two directories each, as in 0.5.0 | 1,926 |
| The same with one directory's sync | 1,536 |
| 16 threads; groups of 16 whose writes start together | 4,495 |
| 4 threads; groups of 64 | 7,447 |
| No sync | 21,989 |

So the disk was a wall by itself, and the third sync was not its cause.

## Changes

An idle machine of 32 cores with ext4, alternately, three runs of 5 s each. The loop's time is that of the dispatching gateway, for each result.

| | Results per second on the disk | The loop | In memory (`/dev/shm`) | The loop |
|---|---|---|---|---|
| Before | 1,827 to 1,847 | 208 to 229 us | 7,934 to 9,014 | 105 to 119 us |
| 1 to 3 | Not run | | 12,448 to 12,819 | 72 to 74 us |
| And 4 | 7,672 to 7,962 | 89 to 94 us | 12,571 to 12,819 | 72 to 73 us |

1. **A blob of up to 16 KiB travels in its request,** and has one task. It had a round trip more, and five tasks. A gateway may so hold 16 KiB for each worker.
2. **Eight threads write,** and not the one that also reads, lists and deletes. That thread was the busiest with grids of 0.8 MB in the full-size run. Such a write takes 21 to 29 ms instead of 70 to 83, at about 230 a second.
3. **Group commit.** `sync_file_range` starts the writes of 32 files. Each still has its own `fdatasync`, whose error is its own, and each directory has one sync. The files are as before.
4. **A cheaper pass of `HostPacker`:** prefetched workers in an array, one sort of each host's ends for all reserving classes, and an index of the started units' classes.
   The benchmark shows no gain from it. Its reason is the full-size run's profile, in which the survey alone was 19% of the gateway.

1 to 3 were not timed apart. The column in memory shows what 1 and 2 gain, and the disk's what 3 adds.

Longer runs at commit e47428af, on another idle machine, were worse. Each run with small fields followed one with large fields.

| Results per second on the disk | Before | Now |
|---|---|---|
| 4 kB, for 20 s | 1,539; 1,393; 1,578 | 6,539; 2,675; 2,669 |
| 0.8 MB, 3,200 workers, for 8 s | 870; 673; 743 | 1,376; 1,212; 1,333, or about 1 GB/s |

In the two slow runs, the disk's threads took 650 to 690 us of processor time for each result, and not 250. That was not traced. A guess is ext4's search for a free inode,
which without a journal skips those that were deleted lately; `recently_deleted` is in the full-size run's profile. No gateway exceeded 97 MB.

## Options that were not taken

| Option | Why not |
|---|---|
| The dispatcher on the other gateway | It would not have moved the disk's wall, and one loop now carries 12,700 results a second. Many fault tests aim at the first gateway. |
| Tasks of at most 32 uploads | Tried first. A task is replaced once per turn of the loop, so a pass of 30 ms would bound the rate near 8,500. They have 128; the machine was too loaded to compare. |
| `syncfs` for a group | Not timed. It waits for every other writer of the disk, and reports no error before Linux 5.8. |
| Many blobs in one file | Not built. It is the way past the disk's rate for files, but needs compaction, a new format in every reader, and another rule for the links of copied runs. |
| A window at the asking gateway, for memory | Requests that wait for a silent sibling would fill it, and block those that can be answered. The [budget](bugs/stores/remote_readers_exhaust_gateway_memory.md) is at the reader of the disk. |

## What stands in the way

- 10,000 is missed on this disk. Short runs reach its rate of about 7,500 synced files a second, and longer ones between a third of that and 87%. Many blobs in one file would avoid both walls.
- In memory the loop is at 92% of a core. A third of it is system calls, and nothing else has over 5%.
- A report has at most 1,024 new files and deletions, and only one is on its way. By reading, a remote site then frees about 6,000 blobs a second.
- Chunks that a gateway forwards from another gateway, or writes as copies, are in no budget.
