"""A run of release 0.3.0 matches its calls by pickles that have copies of the global random generators."""

import copy
import pickle
import sys
from collections.abc import Collection
from typing import Any, NamedTuple

from .digests import is_random_generator
from .loading import DefinitionUnpickler
from .unpacking import RANDOM_MODULE_NAMES, get_global_generator


class GeneratorCopy(NamedTuple):
    module_name: str
    memo_index: int
    first_sample: float  # Another row may have a generator of its own at that index.


def peek_sample(generator: Any) -> float:
    return float(copy.deepcopy(generator).random())


def list_generator_copies(pickler: pickle.Pickler) -> list[GeneratorCopy]:
    memo: Any = pickler.memo.copy()  # type: ignore[attr-defined]
    generators = {name: get_global_generator(name) for name in RANDOM_MODULE_NAMES if name in sys.modules}
    return [
        GeneratorCopy(name, memo[id(generator)][0], peek_sample(generator))
        for name, generator in generators.items()
        if id(generator) in memo
    ]


def load_arguments(data: bytes, generator_copies: Collection[GeneratorCopy]) -> Any:
    """Replaces `generator_copies` with the generators of this process."""
    arguments = (unpickler := DefinitionUnpickler(data)).load()
    memo: Any = unpickler.memo.copy() if generator_copies else {}  # type: ignore[attr-defined]
    replacements = {}
    for module_name, memo_index, first_sample in generator_copies:
        if is_random_generator(generator := memo.get(memo_index)) and peek_sample(generator) == first_sample:
            generator.seed()  # deepcopy does not rebind a built-in method.
            replacements[id(generator)] = get_global_generator(module_name)
    return copy.deepcopy(arguments, replacements) if replacements else arguments
