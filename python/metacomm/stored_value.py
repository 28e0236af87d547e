"""What a Pool returns in place of a field that has stayed at its site."""

from __future__ import annotations

from pathlib import Path
from typing import Any, NoReturn

from .results import Results


class StoredValue:
    """A field with `store`. `fetch()` and `numpy.asarray` read it from its site, also after the job."""

    def __init__(self, output_directory: Path, name: str, unit_id: int) -> None:
        self.output_directory, self.name, self.unit_id = output_directory, name, unit_id

    def fetch(self) -> Any:
        """Returns `metacomm.open(output)[name][unit_id]`, or a dict of the parts of a nested field."""
        results = Results(self.output_directory)
        prefix = f"{self.name}."
        parts = {name[len(prefix) :]: results[name] for name in results if name.startswith(prefix)}
        if self.name in results or not parts:
            return results[self.name][self.unit_id]
        return {name: field[self.unit_id] for name, field in parts.items()}

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Any:
        import numpy

        return numpy.asarray(self.fetch(), dtype)

    def __repr__(self) -> str:
        return f"<StoredValue {self.name!r} of unit {self.unit_id}>"

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"{self!r} cannot be pickled or passed to a call; pass the result of its fetch()")


def insert_stored_values(
    value: Any, description: dict[str, Any], output_directory: Path, unit_id: int
) -> Any:
    """`value` is a decoded result, and `description` that of DescribeStoredFields for its type."""
    items = value.values() if isinstance(value, dict) else value
    fields = [
        item if name is None else StoredValue(output_directory, name, unit_id)
        for item, name in zip(items, description["names"], strict=True)
    ]
    if description["is_bare"]:
        return fields[0]
    return dict(zip(value, fields, strict=True)) if isinstance(value, dict) else tuple(fields)
