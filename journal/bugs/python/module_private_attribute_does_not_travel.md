# Module private attribute does not travel

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/module_private_attribute_does_not_travel.sh`.

## Symptom

A class of the user's module keeps a setting in a private attribute, __roughness, which a class method sets. The script
sets it between calls of a Pool, beginning with its default value.

Expected: the values of a serial loop, or a refusal.

Observed: no error, but all calls use the default value. The script's own check covers only the first call.

## Cause

python/metacomm/_function/definitions.py selects variables by the names in the source. The class stores
_Channel__roughness, while scan_source finds __roughness. Likewise missed: a module variable __name, and `from module
import NAME as alias` inside a function.

## Fix

Mangled and private names, aliases of `from ... import`, names in `attrgetter` and format strings, attributes of Enum
members, the script's patches of methods and properties, and scalars that a decorator's setter assigns now travel.
`tests/python/test_python_differential.py` has other instances.

## Cost

A directory of an earlier release keeps its digests, which lack these variables. Its new definitions are packed twice.
