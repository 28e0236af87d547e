# Decorator list option is dropped

Class: wrong answer. Found by: tester, Python and MPI fixes.
Test: `tests/cases/bugs/replays/decorator_list_option_is_dropped.sh`.

## Symptom

The script sets an item of a decorator's dict to a list or an array, and workers do not get it. Nor do they get a number
that is set by `setattr` or through an alias. The call is refused only if that affects the unit that the script repeats.

## Cause

`copy_immutable_items` omits mutable items, and `is_setting` follows neither `setattr` nor aliases.

## Fix

Open, with no new attempt: `is_setting` does not show whether a call changes an item through an alias, so a mutable item
may be a cache. Sending those was tried and undone (python/closure_container_setting_does_not_travel).

To avoid it: use a tuple, or keep settings in a variable of the module.

## Cost

None.
