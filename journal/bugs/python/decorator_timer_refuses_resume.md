# Decorator timer refuses resume

Class: other. Found by: a trial (Python and MPI fixes).
Test: `tests/cases/bugs/python/decorator_timer_refuses_resume.sh`.

## Symptom

A decorator adds up run times in `__exit__`, and the script resets that total. The unchanged script is refused at its
resume.

## Cause

`is_setting` (cff92059) followed only the methods that the code names, and so took the total for a setting.

## Fix

A call counts as reaching the special methods of its decorator's classes, and of each class that it names, except their
constructors.

## Cost

A setting that such a method assigns stays in its process, as in release 0.3.0 (python/decorator_lazy_default_hides_setting).
