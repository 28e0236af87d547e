# Named tuple base keeps imported default

Class: wrong answer. Found by: a trial (clients).
Test: `tests/cases/bugs/python/named_tuple_base_keeps_imported_default.sh`.

## Symptom

A module constant is a default of namedtuple(...), which is the base of a class with methods.

Expected: [10, 25], as in a serial loop, or a refusal.

Observed: class Cell(namedtuple(..., defaults=[CLAY])): cell.soil is CLAY is False on a worker, [10, 20] for [10, 25];
other form of dataclass_default_keeps_imported_object.

## Cause

definitions.py list_used_attributes visits no base class that lacks a name in the module.

## Fix

The generated constructor is looked up among the bases of the class.

## Cost

None.
