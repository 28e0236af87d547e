"""Prints the end position and the unit ids of each batch of a result log (docs/internals/log-format.md).

With the commit positions that `service` samples, they give the time at which each result became durable.
"""

import argparse
import bisect
import os
from collections.abc import Iterator
from pathlib import Path

HEADER_SIZE = 32
BATCH_TYPE = 4
COMPRESSED_BATCH_TYPE = 50
BLOCK_ENTRY_SIZE = 12
READ_SIZE = 1024  # Holds the header, and the fields of a batch of 256 KiB up to its unit ids.


def read_commit_position(path: Path) -> int:
    return int.from_bytes(path.read_bytes()[20:28], "big")


def decode_varint(data: Iterator[int]) -> int:
    value = shift = 0
    while (byte := next(data)) >= 0x80:
        value |= (byte & 0x7F) << shift
        shift += 7
    return value | byte << shift


def decode_unit_ids(body: bytes) -> Iterator[int]:
    data = iter(body)
    *_, host_size = [decode_varint(data) for _ in range(5)]
    for _ in range(host_size):
        next(data)
    end_unit = 0
    for _ in range(decode_varint(data)):
        first_unit = end_unit + decode_varint(data)
        end_unit = first_unit + decode_varint(data)
        yield from range(first_unit, end_unit)


def read_batches(directory: Path) -> Iterator[tuple[int, list[int]]]:
    paths = sorted(directory.glob("*.log"))
    first_positions = [int(path.stem, 16) for path in paths]
    descriptors = [os.open(path, os.O_RDONLY) for path in paths]
    position, end_position = 0, read_commit_position(directory / "commit")
    while position < end_position:
        index = bisect.bisect_right(first_positions, position) - 1
        data = os.pread(descriptors[index], READ_SIZE, position - first_positions[index])
        if len(data) < READ_SIZE and index + 1 < len(paths):
            data += os.pread(descriptors[index + 1], READ_SIZE, 0)
        position += HEADER_SIZE + int.from_bytes(data[4:8], "big")
        body = data[HEADER_SIZE:]
        if data[3] == COMPRESSED_BATCH_TYPE:
            body = body[8 + BLOCK_ENTRY_SIZE * int.from_bytes(body[4:8], "big") :]
        if data[3] in (BATCH_TYPE, COMPRESSED_BATCH_TYPE):
            yield position, list(decode_unit_ids(body))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.lab.log_positions", description=__doc__)
    parser.add_argument("directory", type=Path, help="of the log")
    for position, unit_ids in read_batches(parser.parse_args().directory):
        print(position, *unit_ids)


if __name__ == "__main__":
    main()
