# Virtual environment fails site

Class: false refusal. Found by: independent trial.
Test: `tests/cases/bugs/agreement/virtual_environment_fails_site.sh`.

## Symptom

Each site activates its own virtual environment. The second site fails its check, because `bin/activate` and
`pyvenv.cfg` have other contents.

## Cause

A directory counted as an installation only if units took code from it. The interpreter is a link to the system's, and
with `--system-site-packages` so may all modules be the system's.

## Fix

A directory whose `pyvenv.cfg` units read is an installation.

## Cost

None.
