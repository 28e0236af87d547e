# Concurrent writers miss each others mark

Class: wrong answer. Found by: work on the code (members).
Test: `OfTwoConcurrentWritersOneGetsTheOthersMark`, `FrozenHolderOfTheLockCountsAsARunningWriter` and
`tests/cases/bugs/files/conflict_between_site_directories_is_missed.sh`.

## Symptom

K78 and the rest of K15: two writers of one path might miss each other's mark, by a race or an eviction. Neither was
reproduced.

## Cause

Marks are slots of a shared file, and a new key evicts the old one.

## Fix

None is needed for the race: a mark is exchanged under a lock on its slot. For a path that several units write, an
attempt also compares what it reads back with what it had closed, which needs no mark of the other writer. Locks on NFS
were not tested.

## Cost

None.
