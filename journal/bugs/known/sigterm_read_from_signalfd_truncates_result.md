# SIGTERM read from signalfd truncates result

Class: wrong answer. Found by: developer, members.
Test: `tests/cases/bugs/known/sigterm_read_from_signalfd_truncates_result.sh`.

## Symptom

An observed table member reads SIGTERM from a signalfd, and then ends its time loop with status 0. It gets SIGTERM on
day 10, from outside the job.

Expected: the saved result has all 20 days.

Observed: status 0, and the result has 10 days.

## Cause

A signal that is read from a `signalfd` is never delivered, so the tracer does not stop for it.

## Fix

The filter stops at `signalfd`. If its mask has a termination signal, the threads of that process stop at every system
call until the next `exec`, and the tracer takes the signals from each `read` of a signalfd.

## Cost

Two stops for each system call of such a process. Other processes are not affected.
