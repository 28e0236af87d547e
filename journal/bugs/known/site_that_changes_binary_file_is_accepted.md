# Site that changes binary file is accepted

Class: wrong answer. Found by: developer, agreement.
Test: `tests/cases/bugs/known/site_that_changes_binary_file_is_accepted.sh`.

## Symptom

One site has an outdated data file, which changes the number in each binary --output-file tenfold.

Expected: every saved file has the value of the master's data, or the job has a nonzero status.

Observed: status 0, and about half of the files come from the outdated data.

## Cause

The check of a site compares a binary file by its checksum, and a difference gives only a warning.

## Fix

If the sites have the same programs, libraries and operating system, and their units have read one data file with
different contents, bytes that differ and repeat for 2 s fail the site. Other builds remain open: see
other_build_that_changes_binary_file_is_accepted.md.

## Cost

At least four repetitions before a refusal. Such a site is also refused if the file only embeds a host's name or a date.
