# Status and contents of pinned code differ

Class: wrong answer. Found by: work on the code (members).
Test: `test_job_leaves_no_bytecode_of_the_old_version_for_an_edited_module` and `test_edited_script_can_be_copied` in
`tests/test_installed_code.py`.

## Symptom

The user edits a module outside the scratch directory while a table runs. A member caches the old version's bytecode
under the new file's time. If both have the same size, every later import runs the old code, also outside metacomm. And
`cp` of an edited script fails in a member, because the file "was replaced while being copied".

## Cause

The tracer gave the pinned copy to `open`, but the original to `stat`.

## Fix

It redirects both, unless the original is missing or the call asks for a link's own status. A program that was removed
from a directory in `PATH` is still known to have displaced another one there.

## Cost

None while no pinned file has changed.
