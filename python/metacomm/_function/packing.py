"""Collects a function with the variables and modules that it reaches."""

import ast
import ctypes
import io
import os
import pickle
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NamedTuple

import cloudpickle

from .definitions import WorkerObject, check_loaded_code, list_module_variables
from .digests import (
    CACHED_FUNCTION_TYPE,
    PICKLE_PROTOCOL,
    DigestPickler,
    References,
    SequenceStateError,
    find_global_generator,
    is_importable,
)
from .handles import ValueSplitter
from .modules import (
    FileCache,
    ModuleSet,
    collect_modules,
    compute_digest,
    find_strings,
    read_module_file,
    scan_source,
)
from .unpacking import (
    FunctionPackage,
    ProcessState,
    get_global_namespace,
    make_array_view,
    make_cached_function,
)

# Code that uses one of these may start a program, which may read any environment variable.
CHILD_PROCESS_NAMES = {"subprocess", "system", "popen"}
LIBRARY_PATH_PARTS = ("-packages/", os.path.join(sys.prefix, "share"), os.path.join(sys.prefix, "lib"))


class PackedFunction(NamedTuple):
    data: bytes  # For unpack_function.
    digests: dict[str, str]  # Of its parts, by their descriptions.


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


class FunctionPickler(cloudpickle.CloudPickler):
    def __init__(
        self, file: io.BytesIO, script_variables: dict[int, str], array_bases: dict[int, Any]
    ) -> None:
        super().__init__(file, PICKLE_PROTOCOL)
        self.script_variables = script_variables
        self.array_bases = array_bases

    def persistent_id(self, value: Any) -> tuple[str, str] | None:
        if type(value).__name__ in ("Random", "RandomState") and (name := find_global_generator(value)):
            return "generator", name
        return ("script", self.script_variables[id(value)]) if id(value) in self.script_variables else None

    def reducer_override(self, value: Any) -> Any:
        if type(value) is CACHED_FUNCTION_TYPE and not is_importable(value):
            return make_cached_function, (value.__wrapped__, value.cache_parameters())
        if (base := self.array_bases.get(id(value))) is not None:
            offset = value.ctypes.data - base.ctypes.data
            layout = value.shape, value.dtype, value.strides
            return make_array_view, (base, offset, value.flags.writeable, *layout)
        return super().reducer_override(value)


def read_changed_environment() -> dict[str, str | None]:
    """Returns the environment variables that were set or, with None, removed after this process started."""
    entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
    initial = dict(entry.split("=", 1) for entry in entries if "=" in entry)
    names = sorted(initial.keys() | os.environ.keys())
    return {name: os.environ.get(name) for name in names if os.environ.get(name) != initial.get(name)}


class FunctionPacker:
    """Follows a function's references until it has all the variables and modules that they reach."""

    def __init__(
        self, function: Callable[..., Any], cache: FileCache, definitions: tuple[Any, ...] = ()
    ) -> None:
        """`definitions` are further values whose code the calls need."""
        if not callable(function):
            raise TypeError(f"function has the type {type(function).__name__}; expected a callable")
        self.function = function
        self.cache = cache
        self.references = References()
        self.digests = {"function": DigestPickler(self.references).compute_digest(function)}
        if definitions:
            self.digests["code of the arguments"] = DigestPickler(self.references).compute_digest(definitions)
        self.visited_keys: set[tuple[int, str]] = set()
        self.unpicklable_globals: dict[str, Any] = {}
        # For assign_variable, after a worker has imported the modules.
        self.assignments: list[tuple[Any, str, Any]] = []
        self.modules = ModuleSet()
        self.follow_references()
        check_loaded_code(self.modules, self.references.used_names)
        # Each of several sequences may belong to one row.
        if len(self.references.seed_sequences) == 1 and "spawn" in self.references.used_names:
            raise SequenceStateError(
                "the function calls spawn on a SeedSequence, whose copies would give all workers the same "
                "seeds; spawn them in the script, and let each row select one by its index"
            )
        self.script = self.read_script() if self.unpicklable_globals else None
        if self.script:
            self.digests["script"] = compute_digest(self.script[1])
            self.modules = collect_modules(
                self.references.module_names | scan_source(self.script[1])[0], cache
            )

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
            self.modules = collect_modules(references.module_names, self.cache)
            for _, source in self.modules.sources.values():
                for name, names in scan_source(source)[1].items():
                    references.used_names |= names if name in references.used_names else set()
            for variable in list_module_variables(self.modules, references.used_names):
                if (variable.owner_id, variable.name) not in self.visited_keys:
                    value = splitter.split_value(f"variable {variable.description}", variable.value)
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

    def capture_process_state(self, job_directory: str, shared_strings: Iterable[str]) -> ProcessState:
        """Libraries set environment variables too, so only those that the code may read are taken."""
        used_names, strings = self.references.used_names, self.references.strings.union(shared_strings)
        for _, source in self.modules.sources.values():
            strings.update(text for name, text in find_strings(source) if name in used_names)
        starts_programs = not CHILD_PROCESS_NAMES.isdisjoint(used_names | self.references.module_names)
        environment = {
            name: value
            for name, value in read_changed_environment().items()
            if name in strings
            or (starts_programs and not any(part in str(value) for part in LIBRARY_PATH_PARTS))
        }
        for name, value in environment.items():
            self.digests[f"environment variable {name}"] = compute_digest(ascii(value).encode())
        if (directory := os.path.relpath(os.getcwd(), job_directory)) != os.curdir:
            self.digests["working directory"] = compute_digest(os.fsencode(directory))
        if "argv" in used_names:
            self.digests["sys.argv"] = repr(sys.argv[1:])
        search_path = [
            str(Path(entry).resolve()) for entry in sys.path if not entry.startswith(sys.base_prefix)
        ]
        return ProcessState(search_path, sys.argv, environment, directory)

    def pack(self, job_directory: str, shared_strings: Iterable[str]) -> PackedFunction:
        """`shared_strings`, those of the shared inputs, may name environment variables too."""
        process_state = self.capture_process_state(job_directory, shared_strings)
        file = io.BytesIO()
        script_variables = {id(value): name for name, value in self.unpicklable_globals.items()}
        array_bases = find_array_views(self.references.arrays.values())
        FunctionPickler(file, script_variables, array_bases).dump(
            (self.function, self.assignments, self.references.script_definitions)
        )
        variable_digests = sorted(item for item in self.digests.items() if item[0].startswith("variable "))
        package = FunctionPackage(
            pickled_function=file.getvalue(),
            python_version=sys.version_info[:2] if self.references.function_names else None,
            modules=self.modules,
            process_state=process_state,
            state_digest=compute_digest(ascii((variable_digests, process_state)).encode()),
            script=self.script,
        )
        return PackedFunction(pickle.dumps(package, PICKLE_PROTOCOL), self.digests | self.modules.digests)
