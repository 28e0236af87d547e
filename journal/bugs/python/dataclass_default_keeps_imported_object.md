# Dataclass default keeps imported object

Class: wrong answer. Found by: a trial (clients).
Test: `tests/cases/bugs/python/dataclass_default_keeps_imported_object.sh`.

## Symptom

A module has an object CLAY, which is also the default of a dataclass's field. The script changes nothing. The model
tests `cell.soil is CLAY`, which matters only for an item that the script does not repeat.

Expected: the values of a serial loop, or a refusal.

Observed: Plain use: a module constant that is the default of a dataclass field (soil: Soil = CLAY) is two objects on a
worker, so cell.soil is CLAY is False ([10, 30] for [10, 25]); a change of its attributes by the script would not reach
the default either.

## Cause

python/metacomm/_function/unpacking.py assign_variable replaces the module variable by a copy, and definitions.py
find_source_function skips the generated __init__ (co_filename <string>), whose __defaults__ keep the imported object.

## Fix

The defaults of a generated constructor, of a dataclass or a named tuple, travel in the same pickle as the module's
variables.

## Cost

None.
