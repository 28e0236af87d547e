# Local generator is taken for module variable

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/python/local_generator_is_taken_for_module_variable.sh`.

## Symptom

A module samples its table with a global `rng`. Its model follows the documentation: it seeds a local `rng` from its
row.

Expected: the values of a serial loop.

Observed: Plain use: a module's function that seeds a LOCAL rng, as python.md advises, is refused with the advice to do
just that if the module also has a global rng (for sampling the table). Likewise any local name or parameter makes a
module variable of that name count, such as start_time.

## Cause

python/metacomm/_function/modules.py scan_source: collects every ast.Name of a definition, also its local variables.

## Fix

A function's parameters and local variables no longer count as variables of its module.

## Cost

A run that release 0.3.0 began keeps its digests. An attribute with the name of a module's variable still counts.
