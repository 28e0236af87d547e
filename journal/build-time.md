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
