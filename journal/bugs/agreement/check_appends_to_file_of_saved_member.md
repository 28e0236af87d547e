# Check appends to file of saved member

Class: damaged file. Found by: developer.
Test: `tests/cases/bugs/agreement/check_appends_to_file_of_saved_member.sh`.

## Symptom

Each member appends a line to a file of its own. After a resume with another live variable, one file has its line twice, with status 0.
The saved results are correct.

## Cause

An append does not count as a side effect, so a check may repeat a saved member.

## Fix

Open: counting appends would deny copies and checks to every job that appends to a log. Fencing a repetition's appends made correct
members fail (../../fences.md).

To avoid it: open the file with `O_TRUNC`, as `>` does.

## Cost

None.
