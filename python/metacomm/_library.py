"""The binding of libmetacomm.so (src/bindings/python/), and the location of the installation."""

import ctypes
import json
import threading
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .errors import Error, RefusedError

PREFIX = Path(__file__).parent / "_runtime"
COMMAND_PATH = str(PREFIX / "bin" / "metacomm")

SUCCESS = 0
ERROR_UNIT_FAILED = 1
ERROR_INVALID_ARGUMENT = 2


class Buffer(ctypes.Structure):
    """An mc_array of bytes."""

    _fields_ = [("data", ctypes.c_void_p), ("length", ctypes.c_size_t)]

    def get_view(self) -> memoryview:
        """The view is valid as long as the memory that the buffer points to."""
        array = (ctypes.c_uint8 * self.length).from_address(self.data) if self.length else b""
        return memoryview(array).cast("B")


def make_buffers(parts: Sequence[bytes]) -> ctypes.Array[Buffer]:
    """The caller keeps `parts` alive."""
    pointers = [ctypes.cast(part, ctypes.c_void_p) for part in parts]  # type: ignore[arg-type]
    return (Buffer * len(parts))(*map(Buffer, pointers, map(len, parts)))


PrepareFunction = ctypes.CFUNCTYPE(None, ctypes.c_char_p, ctypes.POINTER(Buffer), ctypes.POINTER(Buffer))
ReplaceFunction = ctypes.CFUNCTYPE(None)
VariableFunction = ctypes.CFUNCTYPE(None, ctypes.c_char_p, ctypes.c_char_p)
ComputeFunction = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_size_t)

# The symbols stay local, so another MPI library can be loaded beside this one.
library = ctypes.CDLL(str(PREFIX / "lib" / "libmetacomm.so"))
library.mc_get_last_error.restype = ctypes.c_char_p
library.mc_python_count_library_loads.restype = ctypes.c_uint64
library.mc_python_set_result.argtypes = [ctypes.c_size_t, ctypes.c_char_p, ctypes.c_size_t]


def check_status(status: int, get_last_error: Any = library.mc_get_last_error) -> None:
    if status != SUCCESS:
        message = get_last_error().decode(errors="replace")
        raise RefusedError(message) if status == ERROR_INVALID_ARGUMENT else Error(message)


class Client:
    """An object of a library that answers requests about an output directory. Thread-safe."""

    functions = library.mc_python_open, library.mc_python_close, library.mc_python_send_request
    get_last_error = library.mc_get_last_error

    def __init__(self, output_directory: Path, *arguments: bytes) -> None:
        open_handle, close_handle, self.answer_request = self.functions
        self.handle = ctypes.c_void_p()
        self.lock = threading.Lock()
        status = open_handle(bytes(output_directory), *arguments, ctypes.byref(self.handle))
        check_status(status, self.get_last_error)
        weakref.finalize(self, close_handle, self.handle).atexit = False

    def send_request(
        self, operation: str, parts: Sequence[bytes] = (), **fields: Any
    ) -> tuple[Any, bytearray]:
        """Returns the reply's document and data."""
        request, reply = json.dumps(fields | {"operation": operation}).encode(), (Buffer * 2)()
        with self.lock:
            status = self.answer_request(
                self.handle, request, make_buffers(parts), ctypes.c_size_t(len(parts)), reply
            )
        check_status(status, self.get_last_error)
        return json.loads(bytes(reply[0].get_view())), bytearray(reply[1].get_view())
