# Python summary writes beside other output

Class: other. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/python_summary_writes_beside_other_output.sh`.

## Symptom

A user computes a median over a colleague's results with metacomm.open(...).summarize. The field has 400 MiB, and the
colleague's directories have mode 0755.

Expected: the median, as the command `metacomm summarize` gives it to the same user.

Observed: an error, because a temporary file cannot be created in the parent of the colleague's output directory. The
method has no argument for another directory, and ignores TMPDIR. Where that parent is writable, the copy goes there.

## Cause

Results.summarize in python/metacomm/results.py passes output_directory.parent as temporary_directory.

## Fix

If the parent of the output directory is not writable, the temporary file goes into the system's temporary directory.

## Cost

None.
