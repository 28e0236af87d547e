# Failed repetition truncates file of saved unit

Class: lost data. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/faults/failed_repetition_truncates_file_of_saved_unit.sh`.

## Symptom

Each member replaces its file in a shared directory. The second site has another variable, so one member is repeated for
its check. That site's repetitions fail after they have opened the file, as in a short outage of a licence server.

Expected: the member runs again, so every saved member has a complete file.

Observed: The check's repetitions of a member with side effects fail at its own site after opening the output (a short
outage, or a model that refuses to run twice): the first result is saved without a last run, and 3 saved members have
empty files, status 0. An earlier build has it too; 0.3.0 does not.

## Cause

context_checker_attempts.cc, FailAttempt: with !can_replace_output it forgets the repetition, although that has
truncated the file.

## Fix

After the site's failure, the peer repeats the unit a second time. If that succeeds, the unit can replace its output,
and has a last run.

If both sites fail, the first result is still saved, since that cannot be told from a unit that refuses to replace its
output. To protect the file then, write it under another name and rename it.

## Cost

One more execution after a failed repetition, and the last run.
