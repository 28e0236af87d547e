# A gateway's resident memory in the lab's run

A gateway peaked at 840 MB in the full run, and at 606 MB with `lab --scale 0.15`; the goal is 512 MB. The suspects were the
codec's state for dead peers and detours, the cache of large buffers, malloc's arenas, and mapped spool files.

## Measurement

A preloaded library logged the resident size, `mallinfo2` and each arena's size every 2 s. Mapped files were 15 MB and large
buffers 0 throughout, and a dead peer's history was freed at once. Two causes remained.

**Arenas.** The worst gateway had 687 MiB resident and 277 MiB allocated, in 11 arenas. A lane's tasks run on any thread of the
pool, so its history is spread over their arenas; the spool's thread and the main thread each have their own peak at other times.
glibc reuses free memory only within an arena, and returns only its top to the kernel. So the process kept the sum of all peaks, and
each fault added to it.

**Batches read from the spool** stayed in memory until their acknowledgement. While the master was down, a gateway with a backlog
grew by 10 MB/s, the rate of its link, from 185 to 352 MiB in 18 s. Only the portal's `spool_size` bounded that.

## Options

| Option | Verdict |
|---|---|
| `malloc_trim` when the resident size has grown | Not built. It needs a threshold and a timer, and undoes `RetainFreedBuffers` whenever it runs. |
| Bind each lane to one thread | Not built. It does nothing for a stream that replaces another, or for the spool's thread. |
| jemalloc or mimalloc | Not built: a dependency for the one program that must build on every old cluster. |
| One arena | Chosen. |
| Drop a spooled batch from memory once it is sent | Chosen too. A new receiver reads it again. |

`lab --scale 0.15` on machines of 8 cores, one run each:

| Version | A gateway's peak | Gateways' CPU per unit |
|---|---|---|
| Before | 634 MB | 2,399 us |
| One arena | 434 MB | 2,472 us |
| And no spooled batch kept, with other changes that fill the links | 339 MB | 2,676 us |

One arena has one lock. `gateway --scale 0.1` on 8 cores, alternating, gave 2.4 to 2.5 Gb/s through one gateway with it and 2.0 to 2.7 without; 2.8 to 3.2
and 2.7 to 3.2 through two. It was not measured on 32 idle cores.

A run at `--scale 0.35` peaked at 358 MB until it stalled at 65%, because its two logs in memory filled the machine's tmpfs, which also held the
portals' spools ([lab-run.md](lab-run.md#the-stall-at---scale-035)). A portal then grew by its 128 MiB of batches to 435 MB, and stayed there. With all four histories full as well, the budgets
add up to about 540 MB, so that combination can still miss the goal.
