# `--accept-changes` is refused in another terminal

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/new_terminal_refuses_accept_changes.sh`.

## Symptom

The run was refused for a variable with the id of the window.

## Cause

A study refuses each changed variable that no stage names.

## Fix

`IsSessionVariable` exempts those of common terminals, editors and desktops. Their logged digests stay valid.

## Cost

A stage that reads such a variable without naming it gets the new value.
