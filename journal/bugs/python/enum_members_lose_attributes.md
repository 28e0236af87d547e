# Enum members lose attributes

Class: other. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/enum_members_lose_attributes.sh`.

## Symptom

The script defines an Enum whose __init__ gives each member a conductivity, and the function reads it.

Expected: the values of a serial loop.

Observed: every unit fails with "AttributeError: 'Soil' object has no attribute 'conductivity'".

## Cause

Cloudpickle sends only the names and values of an Enum's members, and FunctionPickler in
python/metacomm/_function/packing.py does not add their attributes.

## Fix

The pickle of an Enum has the attributes of its members.

## Cost

None.
