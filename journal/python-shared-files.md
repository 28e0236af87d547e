# Files that Python units share

## Problem

Workers of `metacomm.map` share the script's working directory. A function that wrote `in.txt`, waited and read it back
returned 2, 5, 4, 6, 6, 6 for the rows 1 to 6, with no error. Most wrappers of a model have that form.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| A private directory for each worker, with links to the user's files | A trial run leaves `in.txt`, and writes go through its link. Subdirectories and `Path(__file__).parent` stay shared, and the files that units leave must be moved back. |
| An overlay in a mount namespace | Batch nodes often forbid it, as in [member-isolation.md](member-isolation.md). |
| Fail a unit that writes a file which the function names | Refuses a harmless `savefig("last.png")`, and misses the names that a package computes. |
| The first worker to write a path owns it | Refuses the same harmless cases. |
| An audit hook locks each overwritten path until the unit ends | Chosen. The values are a serial loop's, and units with their own files never wait. The cost is parallelism, so the script warns. |

The locks are bytes of one file, because a lock on the user's file would conflict with HDF5's, and because the kernel
then finds deadlocks and frees a killed worker's locks. A program's writes raise no audit event. They are found by the
stamps of the files that the function names, and the unit is repeated alone. That happens only at the second change in a
row, since one edit of an input by the user would otherwise serialize every running unit.

Where locks do not reach other hosts, nothing can wait safely, so a symbolic link detects the second host and its unit
fails. This was tested with a replaced host name on one machine, not on NFS or Lustre.

## What failed

- A stopped worker kept its locks, and the repeat of its unit waited for ever: the job declares such a worker dead, but
  does not kill it. A waiting worker now does. Its watchdog thread first blocked in the audit hook, on reading `/proc`.
- A unit that edits a file in place has read it before the lock, perhaps while it was truncated. It is now repeated.
  That never ended for a temporary file that the unit's own program edits, so new files are exempt and repeats are bounded.
- `tempfile.NamedTemporaryFile` passes its directory to `open`, which locked `/tmp` and serialized every unit.

## Cost

A unit that opens no file makes no system call for this. A million trivial calls on 8 workers, alternately, at a load
average of about 80: 2.84, 3.56, 1.74 and 1.80 s before; 3.85, 3.32, 1.42 and 1.25 s after. The load hides any difference.
On an idle machine, 16 workers then made 528,000 to 586,000 calls per second, 96 to 104 times the rate of Dask.
