"""The codec's streams decode to the same bits on x86-64, AArch64 and 32-bit big-endian PowerPC."""

import gzip
import itertools
import math
import random
import struct
import subprocess
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import SOURCE_DIRECTORY

# By architecture: the compiler and the emulator.
TOOLCHAINS = {
    "aarch64": ("aarch64-linux-gnu-g++", ["qemu-aarch64"]),
    "ppc32": ("powerpc-linux-gnu-g++", ["qemu-ppc"]),
}
MODULES = "array/* bytes/* content/* deflate/* transform/*".split()
VALUE_COUNT = 600
SPECIAL_VALUES = [math.nan, math.inf, -math.inf, -0.0, 1e-42, 1e-310, 3e38]


def build_program(directory, architecture):
    """One translation unit compiles several times faster than twenty."""
    compiler, _ = TOOLCHAINS[architecture]
    paths = [path for module in MODULES for path in SOURCE_DIRECTORY.glob(f"src/codec/{module}.cc")]
    sources = [path for path in paths if not path.stem.endswith(("_test", "_fuzz"))]
    sources.append("tests/programs/transcode_arrays.cc")
    program = directory / architecture
    flags = ["-std=c++20", "-O1", "-ffp-contract=off", "-w", "-static", "-Isrc", "-I."]
    subprocess.run(
        [compiler, *flags, "-x", "c++", "-", "-o", program],
        input="".join(f'#include "{source}"\n' for source in sources),
        text=True,
        cwd=SOURCE_DIRECTORY,
        check=True,
    )


def make_ensemble(value_format, transform):
    parameters = random.Random(1)
    values = []
    for _ in range(40):
        capacity, runoff_ratio, storage = parameters.uniform(20, 100), parameters.uniform(0.3, 0.9), 1.0
        weather = random.Random(2)
        for day in range(VALUE_COUNT):
            storage += runoff_ratio * 40 * max(weather.random() - 0.7, 0)
            outflow = storage * storage / (storage + capacity)
            storage -= outflow
            values.append(transform(day, outflow))
    return struct.pack(f"<{len(values)}{value_format}", *values)


def make_grid_value(cell, flow):
    if cell % 97 == 0:
        return SPECIAL_VALUES[cell % len(SPECIAL_VALUES)]
    return 0.0 if cell % 30 < 9 else math.sin(cell % 30) + flow / 100


@pytest.fixture(scope="module")
def commands(build_directory, build_once):
    def build_programs(workspace):
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda architecture: build_program(workspace.directory, architecture), TOOLCHAINS))

    directory = build_once("transcode_arrays", build_programs)
    cross_commands = [[*emulator, directory / name] for name, (_, emulator) in TOOLCHAINS.items()]
    return [*cross_commands, [build_directory / "bin" / "transcode_arrays"]]


def transcode_everywhere(commands, original, *arguments):
    """Returns the stream of each architecture, after checking that every architecture decodes it."""

    def transcode(encoder):
        stream = subprocess.check_output([*encoder, "encode", *arguments], input=original)
        for decoder in commands:
            decoded = subprocess.check_output([*decoder, "decode", *arguments], input=stream)
            assert decoded == original, (encoder, decoder)
        return stream

    with ThreadPoolExecutor() as pool:
        return list(pool.map(transcode, commands))


TRANSFORMS = {
    "flow": lambda _, flow: flow,
    "decimal": lambda _, flow: round(flow - 1, 3),
    "near-decimal": lambda _, flow: round(flow, 3) + 0.1,
    "grid": make_grid_value,
}


@pytest.mark.parametrize("value_format", "df")
@pytest.mark.parametrize("name", TRANSFORMS)
def test_every_architecture_decodes_every_other(commands, name, value_format):
    original = make_ensemble(value_format, TRANSFORMS[name])
    for stream in transcode_everywhere(
        commands, original, str(struct.calcsize(value_format)), str(VALUE_COUNT)
    ):
        assert len(stream) < 0.7 * len(original)


def format_table(flows):
    lines = (f"{day},{flow:g},{flow:10.3f},{flow * 1e-40:.4E},{flow!r}\n" for day, flow in enumerate(flows))
    return "".join(lines).encode()


def shuffle_floats(flows):
    packed = struct.pack(f"<{len(flows)}f", *flows)
    return b"".join(packed[plane::4] for plane in range(4))


FILE_FORMATS = {
    "text": format_table,
    "records": lambda flows: struct.pack(f">5s{len(flows)}f3s", b"start", *flows, b"end"),
    "classes": lambda flows: bytes(min(int(flow), 4) for flow in flows) * 4,
    "log": lambda flows: "".join(
        f"day {day}: peak{flow:.0f}\n" for day, flow in enumerate(flows) if flow > 2
    ).encode(),
    "gzip": lambda flows: gzip.compress(format_table(flows), mtime=0),
    "gzip-1": lambda flows: gzip.compress(format_table(flows), 1, mtime=0),
    "shuffled": lambda flows: b"header" + zlib.compress(shuffle_floats(flows), 4) + b"trailer",
}


@pytest.mark.parametrize("name", FILE_FORMATS)
def test_every_architecture_restores_files_from_every_other(commands, name):
    members = struct.iter_unpack(f"<{VALUE_COUNT}d", make_ensemble("d", lambda _, flow: flow))
    files = [FILE_FORMATS[name](flows) for flows in itertools.islice(members, 20)]
    original = b"".join(struct.pack(">I", len(file)) + file for file in files)
    for stream in transcode_everywhere(commands, original):
        assert len(zlib.compress(stream)) < 0.7 * len(zlib.compress(original))
