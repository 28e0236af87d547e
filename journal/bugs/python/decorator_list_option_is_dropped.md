# Decorator list option is dropped

Class: wrong answer. Found by: a trial (Python and MPI fixes).
Test: `tests/cases/bugs/python/decorator_list_option_is_dropped.sh`, and `tests/python/test_python_decorators.py`.

## Symptom

The script sets an item of a decorator's dict to a list or an array, and workers do not get it. Nor do they get a number
that is set by `setattr` or through an alias. The call is refused only if that affects the unit that the script repeats.

## Cause

`copy_immutable_items` omits mutable items, and `is_setting` follows neither `setattr` nor aliases.

## Fix

That of python/decorator_lazy_default_hides_setting. It follows `setattr` and local aliases, and sends mutable items.

## Cost

The same as there.
