"""Collects a function with the variables and modules that it reaches."""

import ast
import ctypes
import dis
import functools
import io
import pickle
import re
import sys
import types
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NamedTuple

from .definitions import (
    INTROSPECTION_NAMES,
    WorkerObject,
    check_loaded_code,
    list_module_variables,
    list_sentinels,
    list_source_code,
)
from .digests import (
    PICKLE_PROTOCOL,
    DigestPickler,
    References,
    SequenceStateError,
    find_global_generator,
)
from .handles import ValueSplitter
from .loading import get_namespace
from .modules import (
    FileCache,
    ModuleSet,
    collect_modules,
    compute_digest,
    find_imported_names,
    find_strings,
    read_module_file,
    scan_source,
)
from .pickler import DefinitionPickler
from .process_state import JobState, capture_process_state
from .process_version import PROCESS_STATE_KEY, VARIABLE_PREFIX
from .unpacking import FunctionPackage, get_global_namespace, make_array_view

# These take the name of an attribute as a string.
ATTRIBUTE_FUNCTION_NAMES = {"attrgetter", "methodcaller", "hasattr"}
FORMAT_FIELD_PATTERN = re.compile(r"\{\w*\.([\w.]+)")


class PackedFunction(NamedTuple):
    data: bytes  # For unpack_function.
    digests: dict[str, str]  # Of its parts, by their descriptions.
    name: str
    environment: dict[str, str | None]  # The variables that are in `data`.
    clearing_id: int = 0  # See CacheClearer.


def get_function_name(function: Any) -> str:
    """That of a lambda includes the names that it uses."""
    while isinstance(function, functools.partial):
        function = function.func
    name = str(getattr(function, "__name__", type(function).__name__))
    return " ".join((name, *function.__code__.co_names)) if name == "<lambda>" else name


def find_call_strings(instructions: list[dis.Instruction]) -> set[str | None]:
    """`instructions` follow the load of a function. The result has None if its last argument is computed."""
    operands: list[str | None] = [None]
    stack_depth = 0
    for item in instructions:
        if "JUMP" in item.opname:
            break
        stack_depth += dis.stack_effect(item.opcode, item.arg)
        if item.opname.startswith("CALL") and stack_depth <= 0:
            return {*filter(None, operands), operands[-1]}
        if item.opname != "PRECALL":
            operands.append(
                item.argval if item.opname == "LOAD_CONST" and isinstance(item.argval, str) else None
            )
    return {None}


@functools.cache
def find_attribute_arguments(code: types.CodeType) -> frozenset[str | None]:
    """Returns the strings that `code` passes to ATTRIBUTE_FUNCTION_NAMES, with None for a computed one."""
    instructions = list(dis.get_instructions(code))
    arguments: set[str | None] = set()
    for index, item in enumerate(instructions):
        if (
            item.opcode in dis.hasname
            and item.opname.startswith("LOAD")
            and item.argval in ATTRIBUTE_FUNCTION_NAMES
        ):
            arguments |= find_call_strings(instructions[index + 1 :])
    nested_code = [constant for constant in code.co_consts if isinstance(constant, types.CodeType)]
    return frozenset(arguments.union(*map(find_attribute_arguments, nested_code)))


def find_array_views(arrays: Iterable[Any]) -> dict[int, Any]:
    """Returns the base of each view, by its id, if another of `arrays` has all of that memory too."""
    groups: dict[int, tuple[Any, list[Any]]] = {}
    for array in arrays:
        base = array.base if type(array.base) is type(array) else array
        if base.flags.forc and not base.dtype.hasobject and array.size:
            groups.setdefault(id(base), (base, []))[1].append(array)
    return {
        id(array): base
        for base, members in groups.values()
        if len(members) > 1 and any(member.nbytes == base.nbytes for member in members)
        for array in members
        if array is not base
    }


class FunctionPickler(DefinitionPickler):
    def __init__(
        self,
        file: io.BytesIO,
        modules: ModuleSet,
        script_variables: dict[int, str],
        array_bases: dict[int, Any],
        sentinels: dict[int, WorkerObject],
    ) -> None:
        super().__init__(file, modules.sources)
        self.script_variables = script_variables
        self.array_bases = array_bases
        self.sentinels = sentinels

    def persistent_id(self, value: Any) -> tuple[str, str] | None:
        if type(value).__name__ in ("Random", "RandomState") and (name := find_global_generator(value)):
            return "generator", name
        return ("script", self.script_variables[id(value)]) if id(value) in self.script_variables else None

    def reducer_override(self, value: Any) -> Any:
        if sentinel := self.sentinels.get(id(value)):
            return sentinel.reduction
        if (base := self.array_bases.get(id(value))) is not None:
            offset = value.ctypes.data - base.ctypes.data
            layout = value.shape, value.dtype, value.strides
            return make_array_view, (base, offset, value.flags.writeable, *layout)
        return super().reducer_override(value)


class FunctionPacker:
    """Follows a function's references until it has all the variables and modules that they reach."""

    def __init__(
        self,
        function: Callable[..., Any],
        cache: FileCache,
        job: JobState,
        definitions: tuple[Any, ...],
    ) -> None:
        """`definitions` are further values whose code the calls need."""
        if not callable(function):
            raise TypeError(f"function has the type {type(function).__name__}; expected a callable")
        self.function = function
        self.cache = cache
        self.references = References(job.declarations)
        self.digests = {"function": DigestPickler(self.references).compute_digest(function)}
        if definitions:
            self.digests["code of the arguments"] = DigestPickler(self.references).compute_digest(definitions)
        self.visited_keys: set[tuple[Any, str]] = set()
        self.unpicklable_globals: dict[str, Any] = {}
        # For assign_variable, after a worker has imported the modules.
        self.assignments: list[tuple[Any, str, Any]] = []
        self.module_values: list[tuple[str, Any]] = []  # With their descriptions.
        self.modules = ModuleSet()
        self.has_handles = False
        self.follow_references()
        check_loaded_code(self.modules, self.references)
        # Each of several sequences may belong to one row.
        if len(self.references.seed_sequences) == 1 and "spawn" in self.references.used_names:
            raise SequenceStateError(
                "the function calls spawn on a SeedSequence, whose copies would give all workers the same "
                "seeds; spawn them in the script, and let each row select one by its index"
            )
        self.script = self.read_script() if self.unpicklable_globals else None
        if self.script:
            self.digests["script"] = compute_digest(self.script[1])
            self.modules = self.collect_modules(self.references.module_names | scan_source(self.script[1])[0])
        strings = self.list_strings().union(job.shared_strings)
        self.process_state = capture_process_state(self.references, strings, job, self.digests)
        self.digests |= self.modules.digests
        # A resumed run keeps its stored function, which has the declarations that its workers read.
        variable_names = {name for _, name in self.references.variables}
        for option, names in job.declarations._asdict().items():
            for name in names:
                if (
                    name.partition(".")[0] in variable_names - self.modules.sources.keys()
                    or name.rpartition(".")[0] in self.modules.sources
                ):
                    self.digests[f"declaration of {name}"] = option

    def collect_modules(self, names: Iterable[str]) -> ModuleSet:
        return collect_modules(names, self.cache)

    def add_variable(self, description: str, value: Any) -> bool:
        """Returns whether it can be pickled."""
        if isinstance(value, ctypes.CDLL) and Path(str(value._name)).is_file():
            self.digests[f"library of {description}"] = compute_digest(
                read_module_file(Path(value._name), "", self.cache)
            )
        try:
            # In a module, an iterator usually makes ids for objects.
            digest = DigestPickler(self.references, description.startswith("variable ")).compute_digest(value)
        except SequenceStateError as error:
            raise SequenceStateError(f"{description}: {error}") from None
        except Exception:
            self.has_handles = True
            return False
        self.digests[description] = self.digests.get(description, "") + digest
        return True

    def add_reflected_globals(self) -> None:
        """cloudpickle omits the variables that a function reads as globals()["NAME"]."""
        for namespace_id, function in self.references.reflected_namespaces.items():
            for name in sorted(self.references.strings & function.__globals__.keys()):
                if (namespace_id, name) not in self.references.variables:
                    value = self.references.variables[namespace_id, name] = function.__globals__[name]
                    self.assignments.append((WorkerObject(get_global_namespace, function), name, value))

    def list_strings(self) -> set[str]:
        used_names, sources = self.references.used_names, self.modules.sources.values()
        constants = [
            text for _, source in sources for name, text in find_strings(source) if name in used_names
        ]
        return self.references.strings.union(constants)

    def add_indirect_names(self) -> None:
        """Adds the names that the code has as an alias, or in a string."""
        used_names = self.references.used_names
        for _, source in self.modules.sources.values():
            used_names.update([name for alias, name in find_imported_names(source) if alias in used_names])
        arguments: set[str | None] = set()
        if not ATTRIBUTE_FUNCTION_NAMES.isdisjoint(used_names):
            sources = self.modules.sources.values()
            used_code = [
                code for item in sources for code in list_source_code(*item) if code.co_name in used_names
            ]
            arguments.update(*map(find_attribute_arguments, self.references.code_objects.union(used_code)))
        for text in self.list_strings() if arguments or "format" in used_names else ():
            for path in FORMAT_FIELD_PATTERN.findall(text) + [text] * (
                not arguments.isdisjoint((text, None))
            ):
                if all(map(str.isidentifier, names := path.split("."))):
                    used_names.update(names)

    def follow_references(self) -> None:
        splitter = ValueSplitter(
            self.add_variable, lambda kind: kind.__module__ in ("__main__", *self.modules.sources)
        )
        references, known_count = self.references, -1
        while known_count < len(self.visited_keys) + len(references.used_names):
            known_count = len(self.visited_keys) + len(references.used_names)
            self.add_reflected_globals()
            for key, value in list(references.variables.items()):
                if key not in self.visited_keys and not self.add_variable(f"global {key[1]}", value):
                    self.unpicklable_globals[key[1]] = value
                self.visited_keys.add(key)
            self.modules = self.collect_modules(references.module_names)
            for _, source in self.modules.sources.values():
                for name, names in scan_source(source)[1].items():
                    references.used_names |= names if name in references.used_names else set()
            self.add_indirect_names()
            for variable in list_module_variables(self.modules, references):
                if (variable.owner_id, variable.name) not in self.visited_keys:
                    description = VARIABLE_PREFIX + variable.description
                    value = splitter.split_value(description, variable.value)
                    self.module_values.append((description, value))
                    self.assignments.append((variable.owner, variable.name, value))
                self.visited_keys.add((variable.owner_id, variable.name))

    def read_script(self) -> tuple[str, bytes]:
        """Returns the main script, if importing it gives the unpicklable globals as they are here."""
        main = sys.modules["__main__"]
        path = Path(getattr(main, "__file__", ""))
        source = read_module_file(path, "", self.cache) if path.is_file() else b""
        tree = ast.parse(source)
        guards = [
            node for node in tree.body if isinstance(node, ast.If) and "__main__" in ast.dump(node.test)
        ]
        other_functions = [
            node
            for node in ast.walk(tree)
            if isinstance(node, ast.FunctionDef) and node.name not in self.references.function_names
        ]
        other_names = {
            getattr(node, "id", "") for part in (*guards, *other_functions) for node in ast.walk(part)
        }
        for name, value in self.unpicklable_globals.items():
            if vars(main).get(name) is not value or not guards or name in other_names:
                raise TypeError(
                    f"the function uses the global variable {name!r}, which cannot be pickled; create it "
                    "inside the function, or in a module that the function imports"
                )
        return str(path.resolve()), source

    def compute_version_digests(self, pickle_value: Callable[[Any], bytes]) -> dict[str, str]:
        """Unlike its digest, the pickle of a variable covers the global variables of the functions in it."""
        digests = self.modules.digests | {
            PROCESS_STATE_KEY: compute_digest(ascii(self.process_state).encode())
        }
        for description, value in self.module_values:
            digests[description] = digests.get(description, "") + compute_digest(pickle_value(value))
        return digests | ({"script": self.digests["script"]} if self.script else {})

    def pack(self) -> PackedFunction:
        references = self.references
        unpicklable_names = {id(value): name for name, value in self.unpicklable_globals.items()}
        array_bases = find_array_views(references.arrays.values())
        sentinels = list_sentinels(self.modules, references)

        def pickle_value(value: Any) -> bytes:
            FunctionPickler(
                file := io.BytesIO(), self.modules, unpicklable_names, array_bases, sentinels
            ).dump(value)
            return file.getvalue()

        # Also those that only the functions among the arguments use.
        script_id = id(get_namespace())
        script_variables = {
            key[1]: value for key, value in references.variables.items() if key[0] == script_id
        }
        used_names = references.used_names
        parts = self.function, self.assignments, references.script_definitions, script_variables
        package = FunctionPackage(
            pickled_function=pickle_value(parts),
            python_version=sys.version_info[:2] if references.function_names else None,
            modules=self.modules,
            process_state=self.process_state,
            version_digests=self.compute_version_digests(pickle_value),
            used_names=None if used_names & INTROSPECTION_NAMES else tuple(sorted(used_names)),
            script=self.script,
            digests=dict(sorted(self.digests.items())),
            declarations=references.declarations,
        )
        data, name = pickle.dumps(package, PICKLE_PROTOCOL), get_function_name(self.function)
        return PackedFunction(data, self.digests, name, self.process_state.environment)
