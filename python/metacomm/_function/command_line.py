"""Finds the functions that parse the command line through a library, without naming sys.argv.

A worker adds a record to the type of such a function's results, so that the log has it before any of them.
"""

from typing import Any

from .modules import compute_digest

DIGEST_NAME = "sys.argv"


class ObservedArguments(list[str]):
    """Replaces sys.argv on a worker. argparse, optparse, click and docopt all read sys.argv[1:]."""

    is_parsed = False

    def __getitem__(self, index: Any) -> Any:
        self.is_parsed |= isinstance(index, slice) and index.start == 1
        return super().__getitem__(index)

    def __reduce_ex__(self, protocol: Any) -> tuple[Any, ...]:
        return list, (list(self),)


def make_record(digests: dict[str, str], arguments: list[str]) -> str:
    """Returns "FUNCTION:ARGUMENTS", with hashes of the function's `digests` and of `arguments`."""
    parts = sorted(digests.items()), list(arguments)[1:]
    return ":".join(compute_digest(ascii(part).encode())[:32] for part in parts)


def has_other_arguments(record: str, logged_records: dict[str, list[str]]) -> bool:
    """Whether the function of `record` has parsed other arguments. `logged_records` has those by function."""
    function_hash, arguments_hash = record.split(":")
    return any(other_hash != arguments_hash for other_hash in logged_records.get(function_hash, ()))
