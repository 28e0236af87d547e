# Members that open thousands of files

## Problem

Such a member took 7 to 11 times the processor time of `xargs`, against a goal of 1.5. The tracer made 31 system calls, in two stops, for each `OPEN` of Fortran.

## Fewer system calls

| Change | Saves |
|---|---|
| `openat2` with `RESOLVE_NO_SYMLINKS` shows that a path has no link. Only other paths, and kernels before 5.6, need `/proc/self/fd`. | 3 of 5 calls for each resolution, and far more for a missing path |
| A link is read by one `readlink`. `std::filesystem` takes an `lstat`, and a second `readlink` above 64 bytes. | 1 or 2 calls for each |
| The fence and the rules share one read of the path and the working directory | 3 calls |
| A private file that exists needs no stop at the exit of `O_CREAT`, which was there to see a full disk | A stop, with 6 calls |
| Once an attempt has used up its steps, a writable input's descriptor is given up at the call's entry | A stop for each further open |

Their gains in time were not measured apart. Keeping the thread bound to the tracer's processor between stops would save 3 calls, but only 8% of the time, and needs a timer.

## A preloaded library

`experiments/preloaded_opens/` has a library and a patch for the tracer. The library opens and tests private and system files itself, logs the opens in shared memory,
and marks the calls so that the filter allows them. The tracer applies its rules to the log before each later event. Static programs, glibc's own opens, truncation, and
any update while copy-on-write or a checkpoint needs a stop take the usual path.

## Result

`python3 -m benchmarks.tables.file_cost`: milliseconds of processor time per member, in three alternating runs at a load of 110 on 32 cores.

| Member | `xargs` | 0.4.0 | Fewer calls | And the library |
|---|---|---|---|---|
| Rewrites a scratch file 5,000 times | 76, 78, 71 | 578, 559, 504 | 258, 299, 255 | 90, 91, 88 |
| Reads 2,000 staged files, with [their staging](staging-reuse.md) | 20, 22, 23 | 448, 303, 283 | 105, 95, 123 | 77, 66, 63 |
| Reads 2,000 files by their absolute paths | 25, 23, 23 | 198, 183, 181 | 185, 173, 172 | 189, 173, 175 |
| Imports the system's xarray; five runs | 787 (515-910) | 897 (817-1,143) | 848 (685-1,247) | 763 (575-923) |

In the first two rows, the library is within 1.2 and 3 times of `xargs`; half of the latter is staging. The third row gains little, and the fourth is lost in the noise.

With the library, 209 of the 211 bug cases of files, checkpoints and clusters that must pass did so. The other two emulate Linux 3.10, and saved no unit; the patch needs `memfd_create`.

## Why the library is not in the product

- `LD_PRELOAD` reaches every program of a member. One in a container, on another node of `srun`, or with another C library prints an error or fails to start, where it now runs.
- It needs a build for each architecture in the wheel and the tarballs. Its marker needs a free argument register that the library can clear.
- It does nothing for files outside the scratch and system directories, and so for neither a conda environment nor the third row. There the rules need the file's state and digest
  before the open, the code snapshot may redirect it, and `O_RDWR` needs the fence and the descriptor's first write.

The goal is missed. A tracer that only reads the path takes 3 times the time of `xargs` for these members, so no trimming reaches 1.5. For shared inputs, the library would have to
log the `fstat` of each descriptor, and the tracer to repeat the attempt without the library if a rule would have intervened. A descriptor with `O_RDWR` would still need its stops.
