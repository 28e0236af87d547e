# Resume ignores variable of installed program

Class: wrong answer. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/revisions/resume_ignores_variable_of_installed_program.sh`.

## Symptom

Members run an installed package, which reads RAIN_SCALE. The user repeats a finished run with another value and further
rows. The status is 0, and every row has the old value, also those that this command has computed.

## Cause

Installed code was not scanned, so the recorded value was restored.

## Fix

A resume also scans the Python modules and the programs that units have used for the changed variables, and is refused
if they name one.

## Cost

A harmless variable that a package names in quotes needs `live_variables`. One that only a shared library or an
installed executable reads still gets the recorded value.
