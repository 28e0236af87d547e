"""The static variables of the user's compiled libraries: their sections .data and .bss."""

import bisect
import ctypes
import functools
import os
import re
import struct
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from .modules import ModuleSet, is_system_location

CHUNK_SIZE = 1 << 12
ZERO_CHUNK = bytes(CHUNK_SIZE)
WORD_SIZE = struct.calcsize("P")
SECTION_NAMES = {b".data", b".bss", b".ldata", b".lbss"}
# The formats of the ELF header from e_shoff, of a section header, and of a symbol's name, value and size.
HEADER_FORMAT, SECTION_FORMAT, SYMBOL_FORMAT = (
    ("=40xQ10xHHH", "=IIQQQQ", "=I4xQQ") if WORD_SIZE == 8 else ("=32xI10xHHH", "=IIIIII", "=III4x")
)
MODULE_DEFINITION_HEAD_SIZE = 5 * WORD_SIZE  # PyModuleDef_Base, which has the index of the module's import.
# Cython's caches of lookups. It names the user's variables __pyx_v_NAME.
CYTHON_SYMBOL_PATTERN = re.compile(rb"(?!.*__pyx_v_).*__pyx_")
SYSTEM_DIRECTORIES = ("/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/")


class Mapping(NamedTuple):
    start: int
    end: int
    path: str


class StaticData(NamedTuple):
    chunks: dict[int, bytes]  # Those that are not zero, by their offset in the library.
    mappings: list[Mapping]  # They show which words are pointers.
    ignored_ranges: list[range]  # The interpreter's own variables.


def read_mappings() -> list[Mapping]:
    rows = [line.split(None, 5) for line in os.fsdecode(Path("/proc/self/maps").read_bytes()).splitlines()]
    return [
        Mapping(int(start, 16), int(end, 16), "".join(row[5:]))
        for row in rows
        for start, end in [row[0].split("-")]
    ]


def is_own_library(path: str) -> bool:
    prefixes = [os.path.realpath(f"{prefix}/lib") + "/" for prefix in (sys.prefix, sys.base_prefix)]
    return (
        re.search(r"\.so(\.[\d.]+)?$", path) is not None
        and not path.startswith((*SYSTEM_DIRECTORIES, *prefixes, str(Path(__file__).resolve().parents[1])))
        and not is_system_location(Path(path))
    )


def list_own_libraries(modules: ModuleSet, texts: Iterable[bytes]) -> list[str]:
    """Returns the loaded ones that are among `modules` or that `texts` name, and those beside them."""
    paths = sorted(filter(is_own_library, {mapping.path for mapping in read_mappings()}))
    if not paths:
        return []
    text = b"\0".join(texts)
    extension_paths = {os.path.realpath(path) for path in modules.extension_digests}
    directories = {
        os.path.dirname(path)
        for path in paths
        if path in extension_paths or os.fsencode(Path(path).name.partition(".so")[0]) in text
    }
    # Another extension module is reached only by an import.
    return [
        path
        for path in paths
        if os.path.dirname(path) in directories
        and (path in extension_paths or not find_extension_module(path))
    ]


def find_extension_module(path: str) -> Any:
    for module in list(sys.modules.values()):
        file_name = getattr(module, "__dict__", {}).get("__file__")
        if isinstance(file_name, str) and file_name.endswith(".so") and os.path.realpath(file_name) == path:
            return module
    return None


@functools.cache
def read_layout(path: str) -> tuple[list[range], list[range]]:
    """Returns the offsets of the library's static variables, and of those that Cython has generated."""
    image = Path(path).read_bytes()
    table_offset, entry_size, section_count, names_index = struct.unpack_from(HEADER_FORMAT, image)
    headers = [
        struct.unpack_from(SECTION_FORMAT, image, table_offset + index * entry_size)
        for index in range(section_count)
    ]

    def read_string(offset: int) -> bytes:
        return image[offset : image.index(0, offset)]

    sections = {read_string(headers[names_index][4] + header[0]): header[3:] for header in headers}
    ranges = [
        range(start, start + size) for name, (start, _, size) in sections.items() if name in SECTION_NAMES
    ]
    _, offset, size = sections.get(b".symtab", (0, 0, 0))
    cython_ranges = [
        range(start, start + length)
        for name_offset, start, length in struct.iter_unpack(SYMBOL_FORMAT, image[offset : offset + size])
        if CYTHON_SYMBOL_PATTERN.match(read_string(sections[b".strtab"][1] + name_offset))
    ]
    return ranges, cython_ranges


def find_base_address(path: str, mappings: list[Mapping]) -> int:
    return min(mapping.start for mapping in mappings if mapping.path == path)


def read_chunks(path: str, base_address: int) -> dict[int, bytes]:
    chunks = {}
    for section in read_layout(path)[0]:
        start = section.start - section.start % WORD_SIZE
        size = section.stop - start + -section.stop % WORD_SIZE
        memory = memoryview((ctypes.c_char * size).from_address(base_address + start))
        for offset in range(0, size, CHUNK_SIZE):
            if not ZERO_CHUNK.startswith(chunk := memory[offset : offset + CHUNK_SIZE].tobytes()):
                chunks[start + offset] = chunk
    return chunks


def list_interpreter_ranges(path: str, base_address: int) -> Iterator[range]:
    """An extension module has the interpreter's reference counts and caches in its static objects."""
    if not (module := find_extension_module(path)):
        return
    sections, cython_ranges = read_layout(path)
    yield from cython_ranges
    get_definition = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.py_object)(
        ("PyModule_GetDef", ctypes.pythonapi)
    )
    offset = get_definition(module) - base_address
    yield range(offset, offset + MODULE_DEFINITION_HEAD_SIZE)
    classes: list[type] = [object]
    for kind in classes:
        classes += [subclass for subclass in type.__subclasses__(kind) if subclass.__base__ is kind]
        if any((offset := id(kind) - base_address) in section for section in sections):
            yield range(offset, offset + type.__sizeof__(object))


def read_static_data(path: str) -> StaticData:
    base_address = find_base_address(path, mappings := read_mappings())
    return StaticData(
        read_chunks(path, base_address), mappings, list(list_interpreter_ranges(path, base_address))
    )


def is_pointer(word: int, mappings: list[Mapping]) -> bool:
    index = bisect.bisect_right(mappings, word, key=lambda mapping: mapping.start)
    return index > 0 and word <= mappings[index - 1].end


def have_same_values(first: StaticData, second: StaticData) -> bool:
    """Two pointers count as equal."""
    ignored_ranges = first.ignored_ranges + second.ignored_ranges
    for offset in first.chunks.keys() | second.chunks.keys():
        chunks = [data.chunks.get(offset, b"").ljust(CHUNK_SIZE, b"\0") for data in (first, second)]
        if chunks[0] == chunks[1]:
            continue
        for index, words in enumerate(zip(*(memoryview(chunk).cast("P") for chunk in chunks), strict=True)):
            if (
                words[0] != words[1]
                and not (is_pointer(words[0], first.mappings) and is_pointer(words[1], second.mappings))
                and not any(offset + index * WORD_SIZE in ignored for ignored in ignored_ranges)
            ):
                return False
    return True
