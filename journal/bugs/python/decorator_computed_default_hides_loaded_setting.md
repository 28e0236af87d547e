# Decorator computed default hides loaded setting

Class: wrong answer. Found by: developer, clients.
Test: `tests/cases/bugs/python/decorator_computed_default_hides_loaded_setting.sh`.

## Symptom

A decorator computes the default of its option at the first call. The script loads that option from a file, and workers
use the default. The call is refused only if that affects the unit that the script repeats. Release 0.3.0 does the same.

## Cause

Neither value is a literal, so a trial call may have stored it. An assignment that the source
does not show, such as one in another module, is missed too.

## Fix

Open: it is what python/decorator_lazy_default_hides_setting has left. The same statements describe a script that loads
other options and makes a trial call, which stores the result of a library's set-up. That must not travel
(python/cache_with_invalidation_skips_worker_setup), and a refusal would reject a correct script. bed895e0 sent such a value if
the script names its key, which was undone (python/decorator_state_of_trial_call_skips_worker_setup).

To avoid it: keep settings in a variable of the module.

## Cost

None.
