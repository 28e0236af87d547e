# Refused resume keeps appended rows

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/refused_resume_keeps_appended_rows.sh`.

## Symptom

A table run with --input is complete. The user adds a row, and has also edited a saved member's file, so the run with
--append is refused. The user restores the file and the table.

Expected: "a refused resume changes nothing": `verify` succeeds, and so does the original command.

Observed: run --append that is refused (status 2, an edited --input file) has already logged the added rows: verify of
the complete run now fails, and the original table is refused for good with 'use another --output'.

## Cause

the master commits the extended job record before it compares the inputs of saved units.

## Fix

Before it stores a longer table, `run` compares the checksums of the saved rows' `--input` files with those that a master
has last verified, and refuses a difference itself.

## Cost

None: it has computed those checksums already.
