# Hard link breaks gunzip and cp

Class: other. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/hard_link_breaks_gunzip_and_cp.sh`.

## Symptom

Two wrappers that work in a copy of the model's directory: one runs `gunzip forcing.txt.gz`, and one resets its state
with `cp state.initial state.txt` while both files have equal contents. All of these are shared inputs above 64 KiB.

Expected: every member is saved.

Observed: every member fails, with "gzip: forcing.txt.gz has 1 other link -- file ignored" and "cp: 'state.initial' and
'state.txt' are the same file". No option makes metacomm copy the files.

## Cause

ScratchDirectory::PlaceInputFile makes hard links to FileCache, which is keyed by contents. So the link count is above
1, and equal files share an inode. The fallback to copies needs a write, which never happens.

## Fix

A member gets real copies. Only files beyond 256 MiB per attempt share an inode, one for each target, and the observer
replaces such a link by a copy before an open for writing. Compressed files are always copied.

## Cost

One copy of up to 256 MiB for each attempt; without the observer, of all inputs if the disk has the space.
