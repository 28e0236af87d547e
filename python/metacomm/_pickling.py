"""The arguments, results and exceptions of a Pool's calls that have no typed form."""

import base64
import functools
import io
import pickle
import types
from typing import Any

from ._function import cloudpickle
from ._function.digests import PICKLE_PROTOCOL, is_script_definition
from ._function.modules import collect_modules
from ._values import BYTES
from .errors import RemoteTraceback

PICKLED_SCHEMA = ("pickled", BYTES)
EXCEPTION_PREFIX = "\npickled exception: "
# With the traceback, it fits the 16 KiB that the library keeps of a message.
MAX_EXCEPTION_LENGTH = 3000


@functools.cache
def is_own_module(name: str) -> bool:
    """Whether the module's code must travel to the workers."""
    return name == "__main__" or bool(collect_modules([name], {}).sources)


class ArgumentPickler(pickle.Pickler):
    """Refers to functions and classes by name, and lists those that a worker would lack."""

    definitions: tuple[Any, ...] = ()

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, (type, types.FunctionType)) and is_own_module(value.__module__):
            self.definitions += (value,)
        return NotImplemented


def pickle_arguments(values: Any) -> tuple[bytes, tuple[Any, ...]]:
    """Also returns the functions and classes that must travel with them."""
    pickler = ArgumentPickler(file := io.BytesIO(), PICKLE_PROTOCOL)
    try:
        pickler.dump(values)
    except (pickle.PicklingError, AttributeError):  # A lambda or a local class has no name.
        return cloudpickle.dumps(values, PICKLE_PROTOCOL), (values,)
    return file.getvalue(), pickler.definitions


def pickle_result(value: Any) -> bytes:
    """By name where that works, so that the script gets instances of its own classes."""
    try:
        return pickle.dumps(value, PICKLE_PROTOCOL)
    except (pickle.PicklingError, AttributeError):
        return cloudpickle.dumps(value, PICKLE_PROTOCOL)


def format_exception_line(error: BaseException) -> str:
    """Returns the last line of a failure's message, from which restore_exception makes `error` again."""
    for arguments in (None, (str(error)[:1000],)):
        try:
            text = base64.b64encode(pickle_result(error if arguments is None else type(error)(*arguments)))
        except Exception:
            continue
        if len(text) <= MAX_EXCEPTION_LENGTH:
            return EXCEPTION_PREFIX + text.decode()
    return ""


def remove_exception_line(message: str) -> str:
    return message.partition(EXCEPTION_PREFIX)[0]


def restore_exception(message: str) -> BaseException | None:
    """Returns None if the unit has raised no exception that can be made here."""
    try:
        error = pickle.loads(base64.b64decode(message.partition(EXCEPTION_PREFIX)[2]))
        error.__cause__ = RemoteTraceback("\n" + remove_exception_line(message).partition("\n")[2])
    except Exception:
        return None
    return error


def reduce_script_definition(pickler: pickle.Pickler, value: Any) -> Any:
    if isinstance(value, (type, types.FunctionType)) and is_script_definition(value):
        return cloudpickle.loads, (cloudpickle.dumps(value, PICKLE_PROTOCOL),)
    return NotImplemented


def share_script_definitions() -> None:
    """A process that a unit spawns does not run the script, so multiprocessing sends its code by value."""
    from multiprocessing.reduction import ForkingPickler

    ForkingPickler.reducer_override = reduce_script_definition  # type: ignore[method-assign,assignment]
