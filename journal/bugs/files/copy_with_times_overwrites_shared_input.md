# Copy with times overwrites shared input

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/copy_with_times_overwrites_shared_input.sh`.

## Symptom

A member selects its scenario with `cp -p rain_wet.bin rain.bin` in its scratch directory. Both are shared inputs of
equal size, above 64 KiB. `cp -a` and Python's shutil.copy2 and shutil.copytree also preserve the time.

Expected: each member reads the rainfall of its own scenario, as in a serial loop over copies of the directory.

Observed: status 0, and later members of the scenario "base" have the rainfall of "wet" or "dry". With several workers,
members also get each other's. The site's cache keeps the wrong contents for later runs of the job.

## Cause

ScratchDirectory::PlaceInputFile makes a hard link to the cache. FileCache::IsIntact tests only the size, the mode and
HasIntactTime, which any cached file's modification time satisfies, and cp -p copies that time.

## Fix

A member gets real copies. Only files beyond 256 MiB per attempt share an inode, one for each target, and the observer
replaces such a link by a copy before an open for writing. Where it cannot (no observer or O_RDWR, and no space for a
copy per processor), the shared inode has a time that depends on its contents, and a change repeats every attempt that
had it. Copies that earlier releases have cached are verified once.

## Cost

One copy of up to 256 MiB for each attempt; without the observer, of all inputs if the disk has the space.
