"""The options send and per_process."""

from collections.abc import Iterable
from typing import NamedTuple


class Declarations(NamedTuple):
    send: frozenset[str] = frozenset()
    per_process: frozenset[str] = frozenset()

    def has_name(self, name: str) -> bool:
        return name in self.send or name in self.per_process

    def selects_part_of(self, name: str) -> bool:
        return any(other.startswith(name + ".") for names in self for other in names)


def parse_names(option: str, names: Iterable[str] | None) -> frozenset[str]:
    parsed_names = frozenset([names] if isinstance(names, str) else names or ())
    for name in parsed_names:
        if not isinstance(name, str):
            raise TypeError(f"{option} has an item of the type {type(name).__name__}; expected a str")
    return parsed_names


def parse_declarations(send: Iterable[str] | None, per_process: Iterable[str] | None) -> Declarations:
    declarations = Declarations(parse_names("send", send), parse_names("per_process", per_process))
    if common_names := declarations.send & declarations.per_process:
        raise ValueError(f"{min(common_names)!r} is both in send and in per_process")
    return declarations
