# Checking the log before a run ends

## Problem

Status 0 tells the user that the replicas' directories may be deleted. The scrubber checked only the records that preceded the master's start, so
a bit that changed on the master's disk during the run was found by the next export (`damaged_segment_ends_run_with_status_0`).

## Options

| Option | Finds damage that occurs | Delays the end of the main job (40 GB in 1,528 s) by |
|---|---|---|
| Check each record just after its commit | Within a moment of the write | Nothing |
| Check all records after the last outcome | At any time | 40 s at 1 GB/s, an estimate. The job has 14 s above its goal of 95%. |
| The same, but leave at most 1 GiB plus 2 MB for each second of the master's life | At any time, unless the log grows faster than that | 4 s at 1 GB/s |

The last is chosen. At the lab's real pace, 0.2 MB/s, every record is checked at the end. After a takeover the output directory's follower checks its own
copy, since that is the one the user keeps. The odd seeds of the log simulation scrub while they append; 1,700 seeds passed.

## Cost

Each record is read once more. Damage after a record's check is still found only by a reader or by `metacomm verify`.
