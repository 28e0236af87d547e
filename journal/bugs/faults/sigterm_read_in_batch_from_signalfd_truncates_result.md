# Sigterm read in batch from signalfd truncates result

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/faults/sigterm_read_in_batch_from_signalfd_truncates_result.sh`.

## Symptom

A member reads several signals from a `signalfd` in one call, ends early on SIGTERM, and is saved.

## Cause

The filter stops only at a read of 128 bytes.

## Fix

A process that creates a `signalfd` for a termination or warning signal stops at every call.

## Cost

Two stops for each system call of such a process.
