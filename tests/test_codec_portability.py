"""The array predictor's streams decode to the same bits on x86-64, AArch64 and 32-bit big-endian PowerPC."""

import itertools
import math
import random
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import SOURCE_DIRECTORY

# By architecture: the compiler and the emulator.
TOOLCHAINS = {
    "aarch64": ("aarch64-linux-gnu-g++", ["qemu-aarch64"]),
    "ppc32": ("powerpc-linux-gnu-g++", ["qemu-ppc"]),
}
MODULES = "array_model array_planner lag_filter scale_model value_coder value_mapping weight_fit".split()
VALUE_COUNT = 600
SPECIAL_VALUES = [math.nan, math.inf, -math.inf, -0.0, 1e-42, 1e-310, 3e38]


def build_program(directory, architecture):
    """Returns the command. One translation unit compiles several times faster than eight."""
    compiler, emulator = TOOLCHAINS[architecture]
    sources = [f"src/codec/array/{module}.cc" for module in MODULES] + ["tests/programs/transcode_arrays.cc"]
    program = directory / architecture
    flags = ["-std=c++20", "-O1", "-ffp-contract=off", "-Wno-psabi", "-static", "-Isrc", "-I."]
    subprocess.run(
        [compiler, *flags, "-x", "c++", "-", "-o", program],
        input="".join(f'#include "{source}"\n' for source in sources),
        text=True,
        cwd=SOURCE_DIRECTORY,
        check=True,
    )
    return [*emulator, program]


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


def test_every_architecture_decodes_every_other(build_directory, tmp_path):
    with ThreadPoolExecutor() as pool:
        commands = list(pool.map(lambda architecture: build_program(tmp_path, architecture), TOOLCHAINS))
    commands.append([build_directory / "bin" / "transcode_arrays"])
    transforms = [lambda _, flow: flow, lambda _, flow: round(flow - 1, 3), make_grid_value]
    for value_format, transform in itertools.product("df", transforms):
        original = make_ensemble(value_format, transform)
        arguments = [str(struct.calcsize(value_format)), str(VALUE_COUNT)]
        for encoder in commands:
            stream = subprocess.check_output([*encoder, "encode", *arguments], input=original)
            assert len(stream) < 0.7 * len(original)
            for decoder in commands:
                decoded = subprocess.check_output([*decoder, "decode", *arguments], input=stream)
                assert decoded == original, (value_format, transforms.index(transform), encoder, decoder)
