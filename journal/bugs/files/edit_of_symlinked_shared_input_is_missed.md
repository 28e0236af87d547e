# Edit of symlinked shared input is missed

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/edit_of_symlinked_shared_input_is_missed.sh`.

## Symptom

With --scratch-directory on another file system, the wrapper runs `cp -r model work` and reads a shared input of 5 MB in
the copy. After the run, the user edits that input and appends rows.

Expected: status 2, with the name of the file.

Observed: status 0 without a warning. The first rows have the old rainfall and the others the new, in one revision.

## Cause

ScratchDirectory::PlaceInputFile stages a file above 4 MiB as a symbolic link to the cache if a hard link fails. cp -r
copies the link without opening it, and the read resolves to the exempt cache. So FileRules::ResolveSharedPath never
records the staged path, and InputUse::WasRead takes the file for unread.

## Fix

Files are copied, up to 256 MiB per attempt. One that is still staged as a symbolic link to the cache counts as read.

## Cost

An edit of such a file needs a revision even if no member reads it.
