# Many input files slow pool

Class: other. Found by: tester, Python and MPI fixes.
Test: `tests/cases/bugs/python/many_input_files_slow_pool.sh`.

## Symptom

After a Pool's worker has read 1,500 files, each later call takes it over 10 times the processor time, even one that
reads no file.

## Cause

It checks all those files before its first unit of each call.

## Fix

Open: any call may use a cache of any file. Checking a subset gave wrong answers (python/pool_keeps_cache_of_middle_file),
as did dropping the caches (files/own_input_files_repeat_library_setup).

Two more designs were rejected without code. inotify misses writes through a mapping and from other hosts, and so gives
wrong answers. Restarting a worker once its checks have taken as long as its other work would be correct and linear, but
needs a new way for a worker to end without a failure.

To avoid it: pass many items to one `map` call.

## Cost

None.
