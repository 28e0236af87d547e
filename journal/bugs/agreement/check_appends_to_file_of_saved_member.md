# Check appends to file of saved member

Class: damaged file. Found by: work on the code.
Test: `tests/cases/bugs/agreement/check_appends_to_file_of_saved_member.sh`.

## Symptom

Each member appends a line to a file of its own. After a resume with another live variable, one file has its line twice, with status 0.
The saved results are correct.

## Cause

An append does not count as a side effect, so a check may repeat a saved member.

## Fix

The observer redirects the repetition's open to a temporary file (`AppendRedirection`). Counting appends as side effects would deny copies and checks to every job
that appends to a log, and fencing them made correct members fail (../../fences.md). `/dev/null` fails `fsync`, and truncating
afterwards could remove another member's lines.

## Cost

A log that several members share still gets the repetition's lines, once two units of a site have appended to it. Redirecting those too
hid the check from logs of executions, and would void a lock on such a file.
A file that is opened with `O_RDWR` is copied.

A linked or Python worker that keeps the descriptor for later units restarts after the check.

The repetition still appends without the observer; in a container with its own
temporary directory; and in a job with side effects, which repeats a member before it is saved.
