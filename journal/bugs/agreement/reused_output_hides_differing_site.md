# Reused output hides differing site

Class: wrong answer. Found by: work on the code (agreement).
Test: `tests/cases/bugs/agreement/reused_output_hides_differing_site.sh`.

## Symptom

Each member leaves its output on a file system that both sites share, and skips the model if that output exists. One
site has an outdated data file, which changes its results tenfold.

Expected: every result is that of the master's data, or the job has a nonzero status.

Observed: status 0, and about half of the results come from the outdated data.

## Cause

Each execution of the checked unit reads the output of its first execution, so the sites agree.

## Fix

The answer of a table's worker lists the files that the execution has read. If the sites differ only in data, and the
peer's repetition has skipped a differing file that all of its site's units have read, the comparison is void, and the
site fails. Sites with other builds are still taken to agree.

## Cost

A job whose members reuse their outputs is refused if its sites have harmless differences in such a file.
`result_tolerance = inf` accepts it.
