# Build and CI time

## Problem

CI took 37 minutes on 32 cores. 70% of the compiler's time went into its front end, for 558 small files that instantiate the same
templates. The 822 cases then ran twice, on 16 workers, after every other stage.

## Options

| Option | Outcome |
|---|---|
| One translation unit for each directory | Chosen. 17 of 141 units had clashing file-local names. It replaces the precompiled headers of the cross builds. |
| One unit for each target | Not tried: any edit would rebuild everything, and a few units would leave most cores idle. |
| clang-tidy on the unity files | Rejected. They hide missing includes, and some checks look only at the main file. `scripts/lint.sh` configures its own build without them. |
| A control only after a failure or a change | Chosen. A control shows that a failure comes from the trigger, which says nothing about a case that passes unchanged. |
| The tests beside the builds that they do not need | Chosen, since most tests wait. |

## What failed

A static library's member is the unit of linking. With the ensemble API in one object with its neighbours, `bin/metacomm` got the
constructor that starts the observer, and every gateway started a tracer. Such files have `SKIP_UNITY_BUILD_INCLUSION`, and a test
checks the executable.

The figures are in [testing.md](../docs/internals/testing.md#time).

## A run of 83 minutes

With 1,265 cases, one CI run took 5,006 s of its 5,400: about 33 minutes for the builds, unit tests and cases, 30 for the end-to-end tests, and 20 for lint and the portable builds.
The machine was virtual, and its host withheld 20 to 45% of the processor time. The first guess was that the fixes since 0.5.0 had slowed the observer. That held for one case only.

`perf` on 40 cases, 8 at a time beside other work, found about 68% of their processor time in the queue of the kernel's `tasklist_lock`. A ptrace stop takes that lock about five times, and once a
holder's virtual processor is preempted, each waiter must be woken through the host. So the suite's duration follows its number of stops.

| Option | Outcome |
|---|---|
| `LC_CTYPE` in place of `LANG`, and `/usr/bin` first in `PATH` | Chosen. `sleep` makes 14 file calls, not 50. 13 cases made 122,000 ptrace calls, not 184,000. |
| No control for a committed case that passes | Chosen. It saves 373 of about 1,700 runs. A broken control now shows only before the commit, or with `METACOMM_BASE_COMMIT`. |
| The tests with the most stops run apart, two at a time | Chosen. One has 740,000 stops: 15 s by itself, and over its 240 s beside the others. One whose 1,500 attempts fail had made steady progress, with 140,000 ptrace calls, when its 120 s ended. Three Python tests joined them after they had failed while the host withheld a third of the processor time. Running apart also takes the load from these tests. |
| ccache for the builds | Chosen. It helps only a machine that has built the same files. |
| clang-tidy on the unity files, and a parse of each file for its includes | Rejected. From four files, it would save a fifth of about 12,000 processor seconds. |

One test showed a throttle that is not explained: while a resume audits inputs that take 1 s each, other units ran at 50 a second, with idle workers. A lease's size is bounded by the mean time of `make_input`, which may be the cause.
