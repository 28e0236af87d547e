# Enum member attribute has no digest

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/enum_member_attribute_has_no_digest.sh`.

## Symptom

The members of a script's Enum have an attribute besides their value, as in the recipes of Python's enum HOWTO. The user
edits one member's attribute in the script, and repeats it. CONTROL=1 makes the attribute a part of the value.

Expected: a refusal, or the results of the edited script.

Observed: exit status 0, and the old results.

## Cause

DefinitionPickler.reduce_class (_function/pickler.py) now sends the members' attributes, but DigestPickler still sees
only each member's value. The script repeats only unit 0.

## Fix

The digest of an Enum has the same attributes of its members as its pickle.

## Cost

A directory of an earlier release keeps its digests, which lack them.
