"""The binding of libmetacomm.so (src/bindings/python/python_api.h), and the location of the installation."""

from __future__ import annotations

import ctypes
import json
from pathlib import Path
from typing import Any

from .errors import Error, RefusedError

PREFIX = Path(__file__).parent / "_runtime"
COMMAND_PATH = str(PREFIX / "bin" / "metacomm")

SUCCESS = 0
ERROR_UNIT_FAILED = 1
ERROR_INVALID_ARGUMENT = 2
ERROR_CORRUPTION = 6


class Buffer(ctypes.Structure):
    """An mc_array of bytes."""

    _fields_ = [("data", ctypes.c_void_p), ("length", ctypes.c_size_t)]

    def get_view(self) -> memoryview:
        """The view is valid as long as the memory that the buffer points to."""
        return memoryview(
            (ctypes.c_uint8 * self.length).from_address(self.data) if self.length else b""
        ).cast("B")

    def parse_json(self) -> Any:
        return json.loads(bytes(self.get_view()))


def make_buffers(parts: list[bytes]) -> ctypes.Array[Buffer]:
    """The result keeps `parts` alive."""
    pointers = [ctypes.cast(part, ctypes.c_void_p) for part in parts]  # type: ignore[arg-type]
    buffers = (Buffer * len(parts))(*map(Buffer, pointers, map(len, parts)))
    buffers.parts = parts  # type: ignore[attr-defined]
    return buffers


def make_error(status: int, message: bytes) -> Error:
    return (RefusedError if status == ERROR_INVALID_ARGUMENT else Error)(message.decode(errors="replace"))


def check_status(status: int) -> None:
    if status != SUCCESS:
        raise make_error(status, library.mc_get_last_error())


PrepareFunction = ctypes.CFUNCTYPE(None, ctypes.c_char_p, ctypes.POINTER(Buffer), ctypes.POINTER(Buffer))
ComputeFunction = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_size_t)

# The symbols stay local, so another MPI library can be loaded beside this one.
library = ctypes.CDLL(str(PREFIX / "lib" / "libmetacomm.so"))
library.mc_get_last_error.restype = ctypes.c_char_p
library.mc_python_set_result.argtypes = [ctypes.c_size_t, ctypes.c_char_p, ctypes.c_size_t]
