# Sigtimedwait without siginfo truncates result

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/faults/sigtimedwait_without_siginfo_truncates_result.sh`.

## Symptom

An observed table member polls for SIGTERM with sigtimedwait(&signals, NULL, &timeout), and then ends its time loop with
status 0. It gets SIGTERM on day 10, from outside the job.

Expected: the saved result has all 20 days.

Observed: status 0, and the result has 10 days.

## Cause

The tracer takes the signal and its sender from the `siginfo_t` that `rt_sigtimedwait` fills. The member passes none.

## Fix

The tracer takes the signal from the call's result. Without a `siginfo_t`, its sender counts as outside the job.

## Cost

A member that sends SIGTERM to such a process of its own is repeated, and fails in the end.
