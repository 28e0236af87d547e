# Checkpoint mixes files after long pause

Class: wrong answer. Found by: work on the code (sites).
Test: `tests/cases/bugs/checkpoints/checkpoint_mixes_files_after_long_pause.sh`.

## Symptom

A model computes for longer between its two restart files than after them. In about one run of three, and always with
release 0.3.0, it continues from a mixed state.

## Cause

A poll could take a file that had just been truncated for a complete version: if it was closed between the listing and
the check of the descriptors, or if `open` had not returned yet. The extra version turned the rules of
`CheckpointHistory` off.

## Fix

A version counts only if it is unchanged after that check. An empty file is incomplete while a process of the member
waits for a disk.

## Cost

A second listing after each change. See also `initial_file_alone_stops_checkpoints`.
