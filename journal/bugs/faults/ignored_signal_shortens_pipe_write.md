# Ignored signal shortens pipe write

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/faults/ignored_signal_shortens_pipe_write.sh`.

## Symptom

A driver sends 1 MB of forcing to the model's standard input in one unbuffered write. Meanwhile another child of the
driver ends. The driver has no signal handler, so without a tracer the write is never interrupted.

Expected: the model gets 1,000,000 bytes, as it does alone and with observe = false.

Observed: status 0, and the model has got 65,536 bytes.

## Cause

The kernel discards an ignored signal such as SIGCHLD only for an untraced process. For a tracee it interrupts the call,
and Tracer::HandleWaitStatus does not continue a partial write.

## Fix

At the stop for an ignored signal, the tracer continues a partial `write` or `send` through the thread's registers, and
restarts a descendant's call that has failed with EINTR. This is implemented for x86-64 only, and not for `writev`.

## Cost

One read of the registers for each signal.
