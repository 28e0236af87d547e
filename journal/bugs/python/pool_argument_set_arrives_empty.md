# Pool argument set arrives empty

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/pool_argument_set_arrives_empty.sh`.

## Symptom

A Pool's argument is a river network's set of links: pairs of reaches, each of which refers back to the network.
CONTROL=1 leaves out the reference to the network.

Expected: the values of a serial loop.

Observed: exit status 0; the function gets an empty set, and returns 0.0.

## Cause

SetSortingPickler (_pickling.py) writes a set as the call set(sorted list). A cycle reaches the set again while that
list is still empty, and pickle's memo keeps this inner, empty set. The script's check uses the same pickle.

## Fix

The sorted items are a tuple, which pickle writes in full again inside a cycle. A set whose tuples contain other objects
than plain values is not sorted. `tests/python/test_python_pickling.py` has other instances.

## Cost

None measured.
