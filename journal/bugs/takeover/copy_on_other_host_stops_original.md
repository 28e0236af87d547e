# Copy on other host stops original

Class: other. Found by: work on the code (while fixing copy_on_other_host_replaces_original_results).
Test: `tests/cases/bugs/takeover/copy_on_other_host_stops_original.sh`.

## Symptom

`run` on a copy of a running job's directory, on another host, takes over the job's hosts and stops the original.

## Cause

The original is not visible on that host, so the copy counted as moved.

## Fix

A directory at a new location is a copy if a live replica still hears its origin.

## Cost

None measured.
