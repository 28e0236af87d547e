"""The binding of the reader library (src/python_reader/reader_api.cc)."""

import array
import ctypes
from collections.abc import Sequence
from typing import Any

from ._library import PREFIX, Client, check_status, make_buffers

library = ctypes.CDLL(str(PREFIX / "lib" / "metacomm" / "libmetacomm_reader.so"))
library.mc_reader_get_last_error.restype = ctypes.c_char_p


class Reader(Client):
    """A snapshot of an output directory. Unit ids are ascending, and have an outcome."""

    functions = library.mc_reader_open, library.mc_reader_close, library.mc_reader_send_request
    get_last_error = library.mc_reader_get_last_error

    def read_numbers(self, variable_index: int, unit_ids: Any, rows: Any, boundaries: bytes = b"") -> None:
        """Stores a row in the contiguous NumPy array `rows` for each of the int64 array `unit_ids`.

        With the `boundaries` of an ElementSelection, a row has only its elements.
        """
        ids, row_size = bytes(unit_ids), ctypes.c_uint64(rows[:1].nbytes)
        index, address = ctypes.c_size_t(variable_index), ctypes.c_void_p(rows.ctypes.data)
        with self.lock:
            status = library.mc_reader_read_numbers(
                self.handle, index, make_buffers([ids, boundaries]), row_size, address
            )
        check_status(status, self.get_last_error)

    def read_parts(self, variable_index: int, unit_ids: Sequence[int]) -> list[list[memoryview]]:
        """Returns, for each unit, its strings, or one part with all its numbers."""
        ids = bytes(array.array("Q", unit_ids))
        unit_sizes, data = self.send_request("read_parts", [ids], variable=variable_index)
        view, offset = memoryview(data), 0
        return [[view[offset : (offset := offset + size)] for size in sizes] for sizes in unit_sizes]
