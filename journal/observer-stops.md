# The number of the observer's stops

## Problem

CI took 5,006 s, where that of release 0.5.0 took 2,331 s, and five tests with many system calls reached their hang guards. The first guess was that the fixes
since 0.5.0 had made observation slower. `perf stat` shows that this is true of one test only. Calls of `ptrace`, of which a stop takes two:

| Workload | 0.5.0 | Before this change | After it |
|---|---|---|---|
| A table of 4 `echo` members; of 204 | 168; 4,968 | 172; 4,972 | |
| `faults/signalfd_slows_every_system_call` | 8 context switches | Two stops for each of 300,000 writes | 77 |
| `python/many_input_files_slow_pool` | 76,547 | 76,689 | 9,090 |
| `python/upgraded_pool_checks_files_before_each_unit` | 149,828 | 149,818 | 14,726 |
| `files/scratch_copies_of_sites_fill_file_system` | 2,231,398 | 2,227,972 | 1,480,005 |
| `files/concurrent_sqlite_readers_hide_edit` | 889,038 | 889,581 | |

## Where the time goes

A stop takes the kernel's `tasklist_lock` for reading four or five times, and each fork and exit takes it for writing. On a virtual machine with 32 processors and a load of 150,
about 65% of all samples were in `queued_read_lock_slowpath`: a waiting processor halts, and the host must wake each one in turn. 70 random bug cases made 430,000 stops, which take
about 9 s at the 21 µs of [observer-cost.md](observer-cost.md). Beside other work they used 1,470 processor seconds, over half of them waiting for spin locks. Release 0.5.0 was slow there too.
The host then took a quarter of the processors' time. An idle machine with steady processors had no such collapse, even with 96 workers, but its system time rose
in the runs that waited most for the host. So a stop's cost depends on the host and on how many processors make stops, and the product can only make fewer.

## Changes

Each has its own rows above.

- **Open files.** After a unit that had read a new file, a C or Python worker listed its descriptors and resolved the path by itself. Those were 20 of the unit's 25 stops. Now it asks its tracer, with one.
- **Signal descriptors.** The process installs a filter for the reads and duplications of that descriptor, as it did for `ftruncate`.
- **Little space.** A program installs a filter for its writes, so its reads and other calls no longer stop. A write still stops twice.

A program's own filter may kill it at `seccomp(2)`. So the tracer compares the count of the thread's filters with its own record, and otherwise keeps the stops at every call.

| Not built | Why |
|---|---|
| A filter for every read of a process with a `signalfd` | A model that a launcher starts would inherit it |
| No stop at a write's exit if there was space at its entry | Others may take the space in between |
| A write filter in place of the 2,000 steps for a descriptor that can read and write, as SQLite's | It cannot be removed, and Fortran opens all files like that |
| `SECCOMP_RET_USER_NOTIF`, which does not take the lock | See [observer-cost.md](observer-cost.md). It is the remaining remedy for the convoy, but redirections, results and the commit gate all need a thread that `ptrace` has stopped. |

## Afterwards

On that idle machine with 32 cores, three alternating runs, each in its order. A member is `sh -c 'sleep 0; sleep 0; echo {x}'`, without `LANG`. Only the Pool's results were verified.

| | 0.5.0 | 6736da13 |
|---|---|---|
| A Pool's item that reads a file of its own, of 3,000, µs | 2,601, 2,617, 2,545 | 719, 788, 732 |
| A run of 4 `echo` members, s | 0.22, 0.34, 0.32 | 0.33, 0.29, 0.29 |
| 6,000 members on 8 workers, s | 5.7, 6.0, 6.1 | 5.8, 5.7, 5.9 |
| On 32 workers, s | 2.2, 2.6, 2.9 | 2.3, 2.3, 2.4 |
| On 96 workers, s | 1.9, 2.1, 3.2 | 2.4, 2.0, 1.8 |
| Its system time, s | 22, 26, 54 | 33, 25, 21 |
| The same on 16 of the cores, s | 14, 15, 16 | 14, 15, 14 |

A profile of a table run with four members has no dominant part: it has 45 processes and threads, and about 23,000 system calls, as in 0.5.0.
