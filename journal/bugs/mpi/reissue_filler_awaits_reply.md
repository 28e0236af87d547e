# Reissue filler awaits reply

Class: crash or hang. Found by: developer, MPI.
Test: `tests/cases/bugs/mpi/reissue_filler_awaits_reply.sh`.

## Symptom

A worker counts its tasks, and awaits a reply to only some results. After a restart the job is refused or hangs: 14 of
163 random protocols with such replies did, each with a counted loop. None gave a wrong answer.

## Cause

A filler is the last task of its gap. If that task had a reply, each repetition waits for one, and the log has only one.

## Fix

Open: the log cannot tell a reply from the end of a generation. Using the previous task as the filler was tried; it left
most of those hangs, and turned two refusals into hangs. To avoid it: end the loop with a stop message, or reply to every
result.

## Cost

None.
