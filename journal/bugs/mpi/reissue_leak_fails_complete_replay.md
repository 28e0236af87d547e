# Reissue leak fails complete replay

Class: other. Found by: a trial (MPI replays).
Test: `tests/cases/bugs/mpi/reissue_leak_fails_complete_replay.sh`.

## Symptom

Each process of a worker dies after 30 of its 40 tasks. Its complete replay never finishes, and the job fails.

## Cause

Those deaths counted toward `max_attempts`, although the replay with gaps would succeed.

## Fix

At that limit, the rank returns to the replay with gaps.

## Cost

Up to `max_attempts` partial replays.
