# Used output named by link is missing

Class: other. Found by: work on the code (members).
Test: `tests/cases/bugs/files/used_output_named_by_link_is_missing.sh`.

## Symptom

As in files/output_named_by_link_is_missing, with an old version of the output. Every member fails, as in release 0.3.0.

## Cause

The link becomes a separate directory, so that the old file is missing by its declared name and present by the other.

## Fix

With the link, it must be missing or present by both. A model that reads its initial state by the real name needs it,
and one that creates its output through the link with `status='new'` needs its absence. So the separate directory stays
the default.

If a command succeeds but has written the output only by its real name, the worker repeats the attempt with the link, and
keeps it from then on. The old version is then treated like one to which a link leads (`tests/test_output_links.py`).

## Cost

Each worker runs one such member twice. `metacomm rerun` repeats no attempt, and still reports the output as missing.
