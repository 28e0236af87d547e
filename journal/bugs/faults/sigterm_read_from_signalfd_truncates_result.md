# SIGTERM read from signalfd truncates result

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/faults/sigterm_read_from_signalfd_truncates_result.sh`.

## Symptom

An observed table member reads SIGTERM from a signalfd, and then ends its time loop with status 0. It gets SIGTERM on
day 10, from outside the job.

Expected: the saved result has all 20 days.

Observed: status 0, and the result has 10 days.

## Cause

A signal that is read from a `signalfd` is never delivered, so the tracer does not stop for it.

## Fix

The filter stops at each `read` of 128 bytes, the size of one signal. If its descriptor is a signalfd, the tracer takes
the signal from the buffer.

## Cost

One stop for each such read, as dash makes for `$(...)`. For several signals in one call, see
faults/sigterm_read_in_batch_from_signalfd_truncates_result.
