"""Sends a function to the workers, and identifies it for the fingerprint.

A function of a script or notebook travels by value, with the global variables that it uses, so a worker sees
what a serial loop would. Its pickle differs between processes, so the digests are computed separately.
"""

import dataclasses
import operator
import sys
from pathlib import Path
from typing import Any

# The wheel has a copy of cloudpickle for environments without one.
sys.path.append(str(Path(__file__).parent.parent / "_bundled"))
import cloudpickle  # noqa: E402


def adapt_cloudpickle_2() -> None:
    """Adds the corrections of version 3 to Debian 12's version, which is the one in the wheel."""
    from cloudpickle import cloudpickle as lookups
    from cloudpickle import cloudpickle_fast as reducers

    get_class_arguments = reducers._class_getnewargs

    def get_arguments_with_module(definition: type) -> tuple[Any, ...]:
        """From Python 3.12, a typing.NamedTuple must be created with __module__, and without __slots__."""
        metaclass, name, bases, namespace, *others = get_class_arguments(definition)
        namespace.pop("__slots__", None)
        return metaclass, name, bases, namespace | {"__module__": definition.__module__}, *others

    def extract_class_dict(definition: type) -> dict[str, Any]:
        """From Python 3.14, the closure of __annotate_func__ has the whole dict of the class."""
        attributes = lookups._extract_class_dict(definition)
        attributes.pop("__annotate_func__", None)
        return attributes

    # With copies of these markers, dataclasses.asdict would return an empty dict.
    marker_type = vars(dataclasses)["_FIELD_BASE"]
    reducers.CloudPickler._dispatch_table[marker_type] = lambda marker: (getattr, (dataclasses, marker.name))
    # Python 3.14 changed pickle._getattribute.
    lookups._getattribute = lambda module, name: (operator.attrgetter(name)(module), None)
    reducers._class_getnewargs = get_arguments_with_module
    reducers._extract_class_dict = extract_class_dict


if cloudpickle.__version__.startswith("2."):
    adapt_cloudpickle_2()
