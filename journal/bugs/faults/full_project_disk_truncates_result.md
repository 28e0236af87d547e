# Full project disk truncates result

Class: wrong answer. Found by: a tester (core).
Test: `tests/cases/bugs/faults/full_project_disk_truncates_result.sh`.

## Symptom

A member's own directory on a project file system is full for 10 s, and the sum of its short series is saved.

## Cause

Only the scratch directory and TMPDIR of a table member were watched for failed writes.

## Fix

`WriteMonitor` reads the free space whenever any unit opens a file for writing. Below 1 GiB, the result of each write is
checked, and a failed one is a fault of the host.

## Cost

Five system calls of the observer for each such open; on a file server, once a second.
