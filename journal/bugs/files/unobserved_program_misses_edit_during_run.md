# Unobserved program misses edit during run

Class: wrong answer. Found by: tester, weakened tests.
Test: `tests/cases/bugs/files/unobserved_program_misses_edit_during_run.sh`.

## Symptom

With `observe = false`, a file that a C program's command names is edited during the run. One revision has results of both
versions, with status 0.

## Cause

Without the observer, nothing tells an edit from the program's own write to a named output. Only table workers presume that
named files are inputs.

## Fix

Open. In files/unobserved_program_with_locked_file_is_refused, a named file that every unit reads also first
changes after ten units, and that run is correct. Only the writer differs, which takes tracing. inotify was tried
(a13ab319), and undone because it refused that run. files/conflict_without_observer_is_missed lists where default
settings have no observer.

A prototype that interposes `open`, `fopen` and `rename` refused this case, and accepted the one with the locked file.
It was dropped because it refused a correct program whose units update `best.txt` through `system`. Seeing those writes
takes a preloaded library in every descendant, which breaks other programs (files/conflict_without_observer_is_missed).

To avoid it: keep the observer on, or do not edit inputs during a run.

## Cost

None.
