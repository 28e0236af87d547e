# The cost of the observer's stops

## Problem

On an idle virtual machine with 32 cores, a member that runs `echo` took 1.9 times the processor time of `xargs -P`, against a
goal of 1.4, and 3.7 times with 32 workers. On a loaded host it took 1.44 times.

## The limit

`experiments/stop_cost/stop_cost.c` opens one file 50,000 times. Microseconds for each open, in three runs on a host with a load of 64:

| Method | Time |
|---|---|
| Not intercepted | 2.9 to 3.4 |
| ptrace | 21 to 39 |
| ptrace, both processes pinned to one processor | 16 to 17 |
| ptrace, the tracee restricted while it is woken | 20 to 23 |
| `SECCOMP_RET_USER_NOTIF` with synchronous wake-ups | 13 |

`echo` has 9 stops, and 37 in a UTF-8 locale, of which 28 are glibc's search for locale files. At 13.5 µs each, on top of 1.35 ms and
1.59 ms without the observer, ptrace can reach 1.15 and 1.4 times `xargs`. The idle machine paid 130 and 68 µs for each: the kernel
woke the tracer, and then the tracee, on an idle processor.

## Options

The processor time relative to `xargs -P`, in two runs on the idle machine. A third was disturbed by its host.
`experiments/tracer_placement.patch` has the variants.

| The tracer | `echo` | 32 workers | UTF-8 | `import numpy` |
|---|---|---|---|---|
| Runs anywhere | 1.91, 1.89 | 3.63, 3.79 | 2.66, 2.61 | 1.28, 1.25 |
| Stays on one processor for 20 ms, and pulls each tracee there | 1.52, 1.56 | 2.08, 2.26 | 1.97, 1.91 | 1.21, 1.19 |
| The same, and a fork starts there too | 1.49, 1.46 | 1.93, 2.26 | 1.93, 1.90 | 1.19, 1.20 |
| Follows the tracee at each exec and after 1 ms | 1.59, 1.64 | 2.08, 2.21 | 2.06, 1.97 | 1.20, 1.13 |
| Follows it at each fork and after 1 ms, and a fork starts there | 1.50, 1.55 | 2.39, 2.18 | 1.91, 1.92 | 1.15, 1.13 |

The last one was chosen, since pulling would put all ranks of a member under `mpiexec` on one processor. The tracer follows only
a thread that stops twice in a row, and is free otherwise. With that, and without the stop at the reaper's `chdir`, the figures
were 1.46 to 1.49, 1.77 to 1.91, 1.85 to 1.89 and 1.10 to 1.21. Those two changes were not measured apart.

| Not built | Why |
|---|---|
| User notification for read-only opens | It would save 7 µs for each: 1% of `echo`, and 13% in a UTF-8 locale. But a signal interrupts the wait for the listener, so `open` could fail with EINTR, and it needs Linux 6.6 and a second thread. |
| No stop for the system's files | A filter sees the path's address, not the path. The loader's flags are those of Python's opens. |
| No stop at an exit | There is none, unless the job has checkpoints. |
| `SCHED_IDLE` for the tracer, so that its processor counts as idle | It would starve on a busy node. |

## What is left

The goal is missed. `echo` pays 0.55 ms for 8 stops, or four times their own cost; we did not split the rest between the tracer's
move to each new member, its reads of `/proc`, and the exit, which wakes the tracer before the reaper.

MODFLOW 6 makes 55 opens in half a second. Its earlier 1.11 times had a range of 0.97 to 1.13, with another model; the noise between
runs is still larger than the observer's share.
