# A unit is observed, or its files are declared

## Problem

The observer turned itself off on PowerPC and ARM below Linux 5.3, without seccomp, and at any program that it could not
trace. The job went on with guesses: the absolute paths in a script were inputs, unless they followed `>` or `cp`, or changed
early, or only grew. Each guess had a counterexample in both directions, and ten cases were open.

## Options

| Option | Result |
|---|---|
| Parse more of the shell | Rejected. A path can come from anywhere. |
| A declaration turns the tracer off | Rejected. Around `srun` the tracer still sees the wrapper, the signals and the checkpoints. |
| A declaration permits what the tracer cannot see | Chosen. Without one, the old restart without a tracer now ends in a refusal, so the tracer needed no new path. |
| Refuse `observe = false` in the parser | Rejected. Stored configurations of old runs and MPI jobs have it. |

A declared input that is missing is refused, since a typing error would otherwise protect nothing.

## The port

- Without a filter, an entry that the filter would match is handled a second time as its stop. So the fences and the commit gate
  needed no second path. The first version called the handler directly, and would have bypassed their hooks.
- PowerPC does not tell an entry from an exit, so the tracer counts. The order of the stops changed in Linux 4.8; before that, it uses no filter.
- AArch64 has overwritten argument 0 by the time of a signal's stop. A short write to a pipe could not be continued, so the filter
  there also stops at writes above `PIPE_BUF`.
- The test on a real ARM kernel found that a rank without a filter stops again between its report and the end of its attempt,
  which began the next attempt early.

`tests/kernels/run.sh` passes on Linux 6.1 for 32-bit PowerPC and AArch64, as it is and with the later calls and the filters denied.
Kernels that are really older, and 64-bit PowerPC, are untested.

## Wrappers

A filter cannot be removed, and the wrapper may start an MPI program, so its tracer uses plain `ptrace`. It only logs paths. The rank's own
observer applies the rules, so that there is one set. Marks for the wrapper's writes were rejected: a file that it downloads
would stop being an input.

An added check uses the same tracer. `python3 check.py` lists its script's directory, so the scripts are links into another one.
`python3 -c` lists the working directory, and needs `-I`.

## The brief quota

Only the result of each write shows it. With under 1 GiB left, members stop at every call. The complete fix is the same
code without the threshold. Every member would then have the cost of the last column, so `brief_quota_truncates_file_that_is_already_open` stays open.

Seconds for a job of one member on tmpfs, three runs each, at a load of 50 on 32 cores:

| Member | Filter | Every call |
|---|---|---|
| `dd` writes 205 MB in blocks of 4 KiB | 0.79, 0.82, 0.78 | 3.36, 3.57, 3.68 |
| A shell writes 50,000 lines | 0.66, 0.65, 0.62 | 2.08, 1.81, 1.98 |

Stopping only at writes was tried before, and cost as much, since they are most of these calls.

## Cost

One line at each site that cannot be traced. Two `stat` calls per declared file and attempt. Conflicts between the files of unobserved
units are not detected; the declaration is the user's statement that there are none.
