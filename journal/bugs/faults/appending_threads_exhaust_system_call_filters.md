# Appending threads exhaust system call filters

Class: refusal. Found by: review of the filter for `ftruncate`.
Test: `tests/cases/bugs/faults/appending_threads_exhaust_system_call_filters.sh`.

## Symptom

A member whose 4,000 short threads each append to a shared log ends the run with status 2: it "cannot take another system call filter".

## Cause

A thread installed the filter for its whole process, but only that thread was recorded as having it. So 40 threads left 40 filters, and
the kernel limits their total length.

## Fix

The main thread records that its process has the filter. A child process does not inherit that record, since it may have been forked
just before the installation.

## Cost

A thread that has not installed the filter reads its process id from `/proc` at each such open.
