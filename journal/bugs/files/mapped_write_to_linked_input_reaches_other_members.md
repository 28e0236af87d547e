# Mapped write to linked input reaches other members

Class: wrong answer. Found by: a tester (members).
Test: `tests/cases/bugs/files/mapped_write_to_linked_input_reaches_other_members.sh`.

## Symptom

On tmpfs, a member's `numpy.memmap` update of a large shared input reaches all later members.

## Cause

A modified link was known only by its time, which tmpfs does not set for a page that was read before.

## Fix

The observer marks a shared inode that a member opens for writing. On tmpfs, every attempt then ends with a comparison of its
contents, as does each unobserved attempt. A difference repeats the attempt with a copy.

## Cost

One read of such a file for each attempt. A member that restores what it has changed is not noticed.
