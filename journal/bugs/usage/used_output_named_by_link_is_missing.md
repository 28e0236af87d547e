# Used output named by link is missing

Class: other. Found by: developer, members.
Test: `tests/cases/bugs/usage/used_output_named_by_link_is_missing.sh`.

## Symptom

As in usage/output_named_by_link_is_missing, with an old version of the output. Every member fails, as in release 0.3.0.

## Cause

The link becomes a separate directory, so that the old file is missing by its declared name and present by the other.

## Fix

Open. With the link, it must be missing or present by both. A model that reads its initial state by the real name would
start cold without it. One that creates its output through the link with `status='new'` would fail with it. Both run
today.

To avoid it: declare the real name.

## Cost

None.
