"""The members of a benchmark study, with the outputs that study_member.c must give."""

import dataclasses
from collections.abc import Iterable

import numpy

VALUE_LIMIT = 2**31


def mix_bits(bits: numpy.ndarray) -> numpy.ndarray:
    bits = (bits ^ (bits >> 30)) * numpy.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> 27)) * numpy.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> 31)


def compute_value(inputs: Iterable[int]) -> int:
    return int(mix_bits(numpy.array([(1 + sum(inputs)) % 2**64], numpy.uint64))[0]) >> 33


def compute_grid(value: int, side: int) -> numpy.ndarray:
    noise = mix_bits(numpy.arange(side * side, dtype=numpy.uint64) + numpy.uint64(value << 32)) >> 48
    depths = (value >> 9) + noise.astype(int).reshape(side, side) - (numpy.arange(side) << 22) // side
    return (depths.clip(0) / 2**20).astype(numpy.float32)


def sum_words(grid: numpy.ndarray) -> int:
    return int(grid.view(numpy.uint32).sum(dtype=numpy.uint64))


@dataclasses.dataclass(eq=False)
class Member:
    stage: str
    row: int
    seconds: float  # At a site without slowdown.
    value: int
    grid_side: int
    dependencies: list["Member"]  # Its inputs, and the members that decide whether it is selected.
    core_count: int = 1  # On each node.
    node_count: int = 1
    gpu_count: int = 0

    @property
    def total_core_count(self) -> int:
        return self.core_count * self.node_count

    def compute_grid(self) -> numpy.ndarray:
        return compute_grid(self.value, self.grid_side)

    def sum_grid(self) -> int:
        return sum_words(self.compute_grid())
