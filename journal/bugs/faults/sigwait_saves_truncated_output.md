# Sigwait saves truncated output

Class: wrong answer. Found by: review of the known limits.
Test: `test_member_that_takes_sigterm_with_sigwait_runs_again`.

## Symptom

A member takes a SIGTERM from outside with `sigwait`, and exits with 0. Its truncated output is saved.

## Cause

The kernel reports no signal to a tracer if `sigwait` dequeues it.

## Fix

The filter stops at `rt_sigtimedwait`, and the tracer reads the signal and its sender at the end of the call. A signal
that is read from a `signalfd` is still missed.

## Cost

Two stops for each such call.
