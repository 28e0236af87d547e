# The first process records its files, and a restart takes back only what the log lacks

## Problem

A replay ran in a private view of today's files, and knew nothing of the dead process. Tests of ordinary C and Fortran workers found 13
faults, of which seven lost or doubled records with status 0. They have one cause: the state of a file at the last logged event was unknown.

## Options

| Option | Result |
|---|---|
| Repair the overlay, and compare contents (reasoned) | Nothing tells a line of the dead process from the same line of an earlier job or of another rank, nor which process created a file. A line with a time in it matches nothing. |
| No overlay: undo all of the worker's writes, and replay on the real files (reasoned) | Rank 0 may read a file that a worker has announced, while the replay has an older version there. Files that rank 0 has consumed would return. It also has to keep every byte that a day of writes has replaced. |
| Replay every system call from a log (reasoned) | It needs the same calls in the same order, which two child processes or a time in a line already break. |
| Record a summary of each file, replay in the overlay, and undo only the changes after the last event | Built. Nobody can depend on those changes, since no logged message follows them. The replay itself yields the contents to restore, so no old bytes are kept. |

Only the last was built, so the first two were not measured.

The tracer outlives its rank, so it keeps the history in memory and stores it at the death.

## What failed

- The tracer first stopped at every system call, since a process under a seccomp filter can never be released. Messages then cost so many stops that a
  test with many small tasks exceeded its 120 s on a loaded host. The library now installs filters, unless it has LeakSanitizer.
- A replay still stopped at every call. One of a worker that polls repeats each failed poll, and took 70 s on a loaded host. It now has filters too.
- A write at the moment of a SIGKILL may or may not have happened. The tracer therefore prints itself. Doing so for appends too left the offset behind, so the file now tells.
- Taking back each file by itself gave states that no run has: a marker without its result, or an input under neither name.
- Two files of equal size were taken for equal. With times in its lines, a buffer is cut at another point of a line.
- An input that has changed was refused at its open. Fortran opens its outputs for reading too, so the refusal now comes at the first read.
- The first line of a shared file, with a time in it, was appended again at each death. Lines now also match if they differ only in numbers.
- Undoing every creation would remove the empty files and directories that programs use as signals. Only a file that has contents, or that was open for writing at the death, goes.

## What remains

The history is lost with the host. Sending each write's record to rank 0 before the write would close that, at one round trip for each write.

## Cost

Microseconds for each task of one worker, without a death; three alternating runs, at `-O1`, on a host with about twice as much load as cores.
The column without filters is from a time with three times as much, where `observe = false` took 84 to 327 and 415 to 1,066.

| A task | `observe = false` | Traced | Traced without filters |
|---|---|---|---|
| Receives and sends 4 bytes | 111, 80, 55 | 107, 52, 55 | 1,842, 926, 1,148 |
| The same, with 10 writes of 4 bytes | 264, 39, 74 | 1,952, 2,094, 1,375 | 5,351, 5,144, 3,978 |

So a message costs nothing, and a write about 0.17 ms on that host. A replay after a day was not measured: it repeats the day, as before, and the history
has a few hundred bytes for each file.
