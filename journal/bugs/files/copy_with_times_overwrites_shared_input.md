# Copy with times overwrites shared input

Class: wrong answer. Found by: tester, files of members.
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

Open.

## Cost

Unknown.
