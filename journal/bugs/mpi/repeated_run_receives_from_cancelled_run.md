# Repeated run receives from cancelled run

Class: wrong answer. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/repeated_run_receives_from_cancelled_run.sh`.

## Symptom

Rank 1, at an ssh site, reads an input file, computes for 4 s and sends rank 0 its result. The link to that site fails
meanwhile, and the user cancels the job. When the link is back, the user corrects the input and repeats the command. An
ssh login takes 1 s.

Expected: the second launch prints "result 200" and has exit status 0.

Observed: it prints "result 100", which rank 1 of the cancelled launch had computed from the old input, and then hangs.
Without the login delay (LOGIN_SECONDS=0), it prints nothing, and hangs or fails.

## Cause

Confirmed by the values; the path is read from the code. Both launches have one run id, and no handshake names the
launch, so the old gateways link to the new ones before the old agent is replaced. Messenger's FindOrReplaceLink
(src/messaging/messenger.cc) binds a peer for good to the incarnation of the first packet, and Channel::HandlePacket
accepts a packet whose destination incarnation is still 0.

## Fix

The session of the launch plan is in the link and site handshakes. Gateways and MPI ranks refuse another launch, and
gateways ignore the exit notices of its agents. A manual gateway is bound to one launch once it has an MPI rank. A job
without any `metacomm run` has no launch id, and is not protected.

## Cost

Both handshakes have one more field.
