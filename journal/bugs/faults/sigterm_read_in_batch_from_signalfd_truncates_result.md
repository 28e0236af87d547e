# Sigterm read in batch from signalfd truncates result

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/faults/sigterm_read_in_batch_from_signalfd_truncates_result.sh`.

## Symptom

A member reads several signals from a `signalfd` in one call, ends early on SIGTERM, and is saved.

## Cause

The filter stops only at a read of 128 bytes.

## Fix

A process that creates a `signalfd` for a termination or warning signal gets a further filter, which stops it when it reads or
duplicates that descriptor. `sigterm_read_from_duplicated_signalfd_truncates_result.sh` tests a duplicate.

## Cost

Its descendants inherit the filter, and stop once at each read of that descriptor's number. Without x86-64 and Linux 5.9, two stops for
each system call of the process.
