# A replay repeats logged outcomes, and omits only what is declared

## Problem

Release 0.4.0 omitted a restarted worker's answered tasks, and guessed when that was wrong: fillers for counted loops, held
answers, sentinels, timeouts, and a switch to a complete replay that worked below 64 MiB. About 50 cases had each added a
rule. Eight stayed open, three of them with wrong output.

No guess can be right. One task leaves its worker unchanged, and another increments a counter that only a later answer
shows. Both make the same calls with the same bytes until the death.

## Choice

Pessimistic logging of each call's outcome, and the declaration `stateless_workers` for speed.

| Option | Result |
|---|---|
| The old replay with tags that match nothing | 47 of 53 cases passed. Two gave wrong answers, since outcomes and checksums were not enforced. |
| Deliver logged inputs to the match queues, in order (reasoned) | Blocking calls are then deterministic, but an input must be stored before the program receives it, and can no longer be omitted. |
| Give the logged message to the waiting request itself | Built. Each record is complete, so the log can be streamed, and threads cannot take each other's messages. The remaining receives and messages match as they did, since MPI's matching does not depend on timing. |
| Store all outputs | Results are far larger than tasks, and would cross the link again. Outputs above 4 KiB have 32 sums instead. |
| A sample of a large output (reasoned) | It misses one changed counter, and in a mostly dry grid it cannot tell rounding from that. |

## What failed

- The first comparison took one L2 norm of a message. The answer `{task, MPI_Wtime()}` then agreed for two different tasks,
  because the time was 4,000 times larger, and `reissue_reordered_answers_lose_one` gave a wrong answer. Whole numbers in
  outputs of up to 4 KiB now also agree one by one.
- Resetting `max_attempts` at any new event would give four executions for three attempts: a slow replay reports the
  receive of the fatal task, which the first process had not.
- A counted loop that is declared stateless hung. Rank 0 now ends the job when it and such a worker wait for each other.
  That was first limited to thread levels below `MPI_THREAD_MULTIPLE`, which mpi4py requests; it now needs only that no second
  thread has communicated. A loop that polls still hangs, because a program may poll for as long as it likes.
- When a stateless worker's sends complete is not logged. Its first task has no earlier send to test, and its later ones do, so
  such an event would not fit after a gap.
- Release 0.4.0 omitted a task that an undeclared message and then a collective operation followed. That message may end a
  generation, or be a reply that says so, and a replay without the task would not receive the reply. So the task now stays. In
  the history with lost hosts, a replay after 20 generations ran 23 tasks; its table now has `stop_tags`.

`result_messages` still holds back the parts of an answer. That is declared, and lets the parts name their process.

## Files

A complete replay repeats old writes, so it runs under a tracer with a private view of the files.

| Option | Result |
|---|---|
| The observer's seccomp filter | It cannot be removed, so the worker would be traced for the rest of the job. |
| An overlay mount, or `LD_PRELOAD` (reasoned) | The first needs user namespaces and cannot be left. The second misses static programs and the C library's own calls. |
| `ptrace` at every call, and a detach at the last event | Built. It covers wrappers and children. |
| Reopen an appended file at the end | That needs a call injected into each process, such as a wrapper with `>> log`. Suppressing its writes needs only a register. |
| Let every open copy replace its file | Fortran opens its inputs and shared files for an update, so that would undo other workers' writes. The rank opens those again. |
| Private directories | `getcwd` would return a private path. Directories that the replay creates are real. |

A new file that the replay has closed is discarded, since rank 0 may have consumed and removed it. If the program needs it
later, because its name has the process id, it must be in `TMPDIR`. The two cannot be told apart.

A copy is made while all traced threads wait. So a file of many gigabytes that is opened for an update can make the worker miss
its heartbeats; that was not tried.

## Cost

Whole jobs with one worker, in seconds, three alternating runs. The host had three times as much load as cores, and the new code
was built with `-O1` against `-O3`, so only large differences mean anything.

| Tasks | 0.4.0 | `stateless_workers` | Without the key | The same, with a kill near the end |
|---|---|---|---|---|
| 50,000 of 4 bytes | 2.3, 6.5, 7.0 | 6.2, 5.0, 5.8 | 7.4, 7.7, 4.7 | 10.2, 9.7, 7.8 |
| 300 of 800 kB | 1.4, 1.4, 1.2 | 0.7, 0.7, 0.6 | 1.1, 1.2, 0.8 | 2.0, 1.6, 1.2 |

Existing programs with three workers on one host, and three kills. All had status 0 and the results of a serial run.

| Program | With its table and the key | With an empty table |
|---|---|---|
| schwimmbad's `MPIPool`, 150 tasks | 156 executions | 224 |
| `mpi4py.futures` 4.1.2, 150 tasks | 156 executions | 243 |
| `hmmbuild`, 40 alignments | Not counted | Refused for its dates; passes with `varying_values = "any"` |

mHM was not repeated. A Fortran worker with sequential, direct-access and rewritten files left those of a run without a kill,
apart from the appended lines that its first process had flushed after its last event.

The guessing code is gone, but `src/mpi/` and its bindings shrank by only 70 lines, since the log, the comparison and the replay of
each kind of call took its place. The tracer and the overlay add about 600.
