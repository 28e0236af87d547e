# Output named by link is missing

Class: other. Found by: a trial (everyday use).
Test: `tests/cases/bugs/files/output_named_by_link_is_missing.sh`.

## Symptom

An output is declared as `latest/flow.txt`, where `latest` is a link, and the model writes it by its real name. Every
member fails.

## Cause

`AddLinks` made a separate directory of each link with an output at or below it.

## Fix

A link within its own source directory stays, unless that output has a wildcard or an old version
(files/used_output_named_by_link_is_missing).

## Cost

None.
