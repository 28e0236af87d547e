"""The binding of the reader library (src/python_reader/reader_api.cc)."""

from __future__ import annotations

import array
import ctypes
import json
import threading
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from ._library import PREFIX, SUCCESS, Buffer, make_error

library = ctypes.CDLL(str(PREFIX / "lib" / "metacomm" / "libmetacomm_reader.so"))
library.mc_reader_get_last_error.restype = ctypes.c_char_p


def check_status(status: int) -> None:
    if status != SUCCESS:
        raise make_error(status, library.mc_reader_get_last_error())


class Reader:
    """A snapshot of an output directory. Thread-safe. Unit ids are ascending, and have an outcome."""

    def __init__(self, output_directory: Path) -> None:
        self.handle = ctypes.c_void_p()
        self.lock = threading.Lock()
        check_status(library.mc_reader_open(bytes(output_directory), ctypes.byref(self.handle)))
        weakref.finalize(self, library.mc_reader_close, self.handle).atexit = False

    def send_request(self, operation: str, unit_ids: Any = b"", **arguments: Any) -> tuple[Any, bytearray]:
        """Returns the reply and its data. `unit_ids` is a buffer of 64-bit integers."""
        request, ids, reply = (
            json.dumps(arguments | {"operation": operation}),
            bytes(unit_ids),
            (Buffer * 2)(),
        )
        with self.lock:
            check_status(
                library.mc_reader_send_request(
                    self.handle, request.encode(), ids, ctypes.c_size_t(len(ids) // 8), reply
                )
            )
            return reply[0].parse_json(), bytearray(reply[1].get_view())

    def read_numbers(self, variable_index: int, unit_ids: Any, rows: Any) -> None:
        """Stores a row in the contiguous NumPy array `rows` for each of the int64 array `unit_ids`."""
        ids, sizes = bytes(unit_ids), (ctypes.c_size_t(len(unit_ids)), ctypes.c_uint64(rows[:1].nbytes))
        index, address = ctypes.c_size_t(variable_index), ctypes.c_void_p(rows.ctypes.data)
        with self.lock:
            check_status(library.mc_reader_read_numbers(self.handle, index, ids, *sizes, address))

    def read_parts(self, variable_index: int, unit_ids: Sequence[int]) -> list[list[memoryview]]:
        """Returns, for each unit, its strings, or one part with all its numbers."""
        unit_sizes, data = self.send_request(
            "read_parts", array.array("Q", unit_ids), variable=variable_index
        )
        view, offset = memoryview(data), 0
        return [[view[offset : (offset := offset + size)] for size in sizes] for sizes in unit_sizes]
