# Decorator lazy default hides setting

Class: wrong answer. Found by: developer, clients.
Test: `tests/cases/bugs/calls/decorator_lazy_default_hides_setting.sh`.

## Symptom

A decorator assigns the default of its option at the first call. The script sets that option, and workers use the
default. So they do for a mutable item of a decorator's container, and for a container that a call passes to other code.
The call is refused only if the setting affects the unit that the script repeats. Release 0.3.0 does the same.

## Cause

State that a call may change stays in its process.

## Fix

Open: the script's process does not show who has assigned such state. If the script has, it must travel. If a trial call
has, it may record a set-up, and must not (calls/cache_with_invalidation_skips_worker_setup). Both differ from a worker's
import, so a refusal for a difference would refuse every warm cache. python/closure_container_setting_does_not_travel has
the two failed attempts.

To avoid it: keep settings in a variable of the module.

## Cost

None.
