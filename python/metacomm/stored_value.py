"""What a Pool returns in place of a field that has stayed at its site."""

from __future__ import annotations

import itertools
from pathlib import Path
from typing import Any, NoReturn

from ._library import PREFIX
from ._masks import convert_to_array
from ._reader import Reader
from ._values import make_decoder, parse_schema


class StoredValue:
    """A field with `store`. `fetch()` and `numpy.asarray` read it from its site, also after the job."""

    def __init__(
        self, output_directory: Path, name: str, unit_id: int, stored_index: int, reference: bytes
    ) -> None:
        self.output_directory, self.name, self.unit_id = output_directory, name, unit_id
        self._stored_index, self._reference = stored_index, reference

    def fetch(self) -> Any:
        """Returns the value as the function has returned it."""
        schema, data = Reader(self.output_directory, b"").send_request(
            "read_stored_value",
            unit_id=self.unit_id,
            stored_index=self._stored_index,
            reference=list(self._reference),
            metacomm_path=str(PREFIX / "bin" / "metacomm"),
        )
        return make_decoder(parse_schema(schema))(data, 0)[0]

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Any:
        return convert_to_array(self.fetch(), dtype, self.name, "call its fetch()")

    def __repr__(self) -> str:
        return f"<StoredValue {self.name!r} of unit {self.unit_id}>"

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"{self!r} cannot be pickled or passed to a call; pass the result of its fetch()")


def insert_stored_values(
    value: Any, description: dict[str, Any], output_directory: Path, unit_id: int
) -> Any:
    """`value` is a decoded result, and `description` that of DescribeStoredFields for its type."""
    items = value.values() if isinstance(value, dict) else value
    stored_indices = itertools.count()
    fields = [
        item
        if name is None
        else StoredValue(output_directory, name, unit_id, next(stored_indices), bytes(item))
        for item, name in zip(items, description["names"], strict=True)
    ]
    if description["is_bare"]:
        return fields[0]
    return dict(zip(value, fields, strict=True)) if isinstance(value, dict) else tuple(fields)
