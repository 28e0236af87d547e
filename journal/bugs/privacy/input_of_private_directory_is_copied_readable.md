# Input of private directory is copied readable

Class: security. Found by: a tester (members).
Test: `tests/cases/bugs/privacy/input_of_private_directory_is_copied_readable.sh`.

## Symptom

Another user reads a table of mode 0600, and inputs from a directory of mode 0700, in the output directory.

## Cause

Only each input's own mode counted, and not the table's.

## Fix

`FileMetadata` has the source's `Audience`: everybody, one group, or nobody, by its mode and its directories. `table.bin` and
the cache admit no others, unless their own directory keeps those out. The table is a source of `table.bin`.

## Cost

A `stat` for each ancestor of each input. `table.bin` gains a last section.
