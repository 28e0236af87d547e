"""The user's own modules. Their source travels with a function, so a run keeps its version of them."""

import ast
import dataclasses
import functools
import hashlib
import importlib.abc
import importlib.machinery
import importlib.util
import re
import sys
import sysconfig
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

EXTENSION_SUFFIX = ".so"
RECORD_PATTERN = re.compile(r"^(\w+)[^,\n]*\.(?:py|so),.*", re.MULTILINE)
RUNTIME_MODULE_NAMES = ("metacomm", "cloudpickle")
# Beside NumPy, these count as installed even without metadata.
ARRAY_PACKAGE_NAMES = ("numpy", "scipy", "pandas", "xarray", "dateutil", "pytz", "tzdata", "six", "packaging")
# The first call of get_path imports a module, so SourceFinder.find_spec must not be its caller.
STANDARD_LIBRARY_DIRECTORY = sysconfig.get_path("stdlib")
FUNCTION_NODE_TYPES = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda
COMPREHENSION_TYPES = ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp
# By path: the __spec__ of the module, which a reload replaces, and the contents.
FileCache = dict[Path, tuple[Any, bytes]]


@dataclasses.dataclass
class ModuleSet:
    sources: dict[str, tuple[str, bytes]] = dataclasses.field(default_factory=dict)  # By name: path and text.
    extension_digests: dict[str, str] = dataclasses.field(default_factory=dict)  # By path.
    digests: dict[str, str] = dataclasses.field(default_factory=dict)  # Components of the fingerprint.


def compute_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def read_module_file(path: Path, module_name: str, cache: FileCache) -> bytes:
    """An edit reaches a Pool's later calls only if the module has been reloaded."""
    spec = getattr(sys.modules.get(module_name), "__spec__", None)
    if path not in cache or (spec is not None and cache[path][0] is not spec):
        cache[path] = spec, path.read_bytes()
    return cache[path][1]


@functools.cache
def find_strings(source: bytes) -> list[tuple[str, str]]:
    """Returns each string constant of the definitions in `source`, after the name of its definition."""
    return [
        (definition.name, node.value)
        for definition in list_nodes(source)
        if isinstance(definition, (ast.FunctionDef, ast.ClassDef))
        for node in ast.walk(definition)
        if isinstance(node, ast.Constant) and isinstance(node.value, str)
    ]


@functools.cache
def find_imported_names(source: bytes) -> list[tuple[str, str]]:
    """Returns each name that `from ... import ... as` imports in `source`, after its alias."""
    imports = [node for node in list_nodes(source) if isinstance(node, ast.ImportFrom)]
    return [(alias.asname, alias.name) for node in imports for alias in node.names if alias.asname]


def list_nodes(source: bytes) -> list[ast.AST]:
    try:
        return list(ast.walk(ast.parse(source)))
    except SyntaxError:  # Such a file of a package fails where it is imported, if it ever is.
        return []


def list_scope_nodes(node: ast.AST) -> Iterator[ast.AST]:
    """Yields `node`, and its descendants outside nested scopes."""
    pending_nodes = [node]
    for item in pending_nodes:
        yield item
        if not isinstance(item, (*FUNCTION_NODE_TYPES, *COMPREHENSION_TYPES, ast.ClassDef)):
            pending_nodes += ast.iter_child_nodes(item)


def find_local_nodes(module_nodes: list[ast.AST]) -> frozenset[ast.AST]:
    """Returns the names among `module_nodes` that are parameters or local variables."""
    local_nodes: set[ast.AST] = set()
    for scope in module_nodes:
        if isinstance(scope, FUNCTION_NODE_TYPES):
            body: list[Any] = [scope.body] if isinstance(scope, ast.Lambda) else [*scope.body]
            own_nodes = [node for part in (scope.args, *body) for node in list_scope_nodes(part)]
            nodes = [node for part in body for node in ast.walk(part)]
            names = {node.arg for node in own_nodes if isinstance(node, ast.arg)}
            names |= {
                node.id for node in own_nodes if isinstance(node, ast.Name) and type(node.ctx) is ast.Store
            }
            names -= {name for node in nodes if isinstance(node, ast.Global) for name in node.names}
            local_nodes.update(node for node in nodes if isinstance(node, ast.Name) and node.id in names)
    return frozenset(local_nodes)


@functools.cache
def scan_source(source: bytes) -> tuple[frozenset[str], dict[str, set[str]]]:
    """Returns the modules that `source` imports, and the names that each of its definitions uses."""
    nodes = list_nodes(source)
    modules = {alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names}
    modules |= {node.module or "" for node in nodes if isinstance(node, ast.ImportFrom) and not node.level}
    uses: dict[str, set[str]] = {}
    local_nodes = find_local_nodes(nodes)
    for definition in nodes:
        if isinstance(definition, (ast.FunctionDef, ast.ClassDef)):
            names = {
                getattr(node, "id", getattr(node, "attr", ""))
                for node in ast.walk(definition)
                if node not in local_nodes
            }
            names |= {node.name for node in ast.walk(definition) if isinstance(node, ast.alias)}
            uses.setdefault(definition.name, set()).update(names)
    return frozenset(modules), uses


def is_system_location(location: Path) -> bool:
    is_site_package = not {"site-packages", "dist-packages"}.isdisjoint(location.parts)
    return is_site_package or location.is_relative_to(STANDARD_LIBRARY_DIRECTORY)


@functools.cache
def find_installed_version(name: str, location: Path) -> str | None:
    """Returns None for a module of the user's, and an empty string if the version is not known."""
    if metadata := sorted(location.parent.glob(f"{name.lower()}-*.dist-info")):
        return metadata[-1].stem
    is_installed = (
        (name in ARRAY_PACKAGE_NAMES and (location.parent / "numpy").is_dir())
        or is_system_location(location)
        or is_system_location(location.resolve())
        or any(location.parent.glob(f"{name.lower()}-*.egg-info"))
        or name in read_installation_records(location.parent)
    )
    return "" if is_installed else None


@functools.cache
def read_installation_records(directory: Path) -> dict[str, list[str]]:
    """Returns pip's paths and hashes of the code files in `directory`, by their top-level module."""
    records: dict[str, list[str]] = {}
    for path in directory.glob("*.dist-info/RECORD"):
        for match in RECORD_PATTERN.finditer(path.read_text(errors="replace")):
            records.setdefault(match[1], []).append(match[0])
    return records


@functools.cache
def identify_installed_package(name: str, location: Path) -> str:
    """The version alone would miss `pip install .` after an edit."""
    records = read_installation_records(location.parent).get(name)
    digest = compute_digest(repr(sorted(records)).encode()) if records else ""
    return digest or find_installed_version(name, location) or ""


def list_module_files(name: str, location: Path) -> Iterator[tuple[str, Path]]:
    if not location.is_dir():
        yield name, location
        return
    for path in sorted(location.rglob("*")):
        parts = path.relative_to(location).with_name(path.name.partition(".")[0] or path.name).parts
        if path.suffix in (".py", EXTENSION_SUFFIX) and all(map(str.isidentifier, parts)):
            yield ".".join((name, *parts)).removesuffix(".__init__"), path


def collect_modules(names: Iterable[str], cache: FileCache) -> ModuleSet:
    """Returns the user's modules that can be reached from the modules `names` through import statements."""
    modules = ModuleSet()
    pending_names = sorted(names)
    visited_names = {"", "__main__", *RUNTIME_MODULE_NAMES, *sys.builtin_module_names}
    while pending_names:
        name = pending_names.pop().partition(".")[0]
        if name in visited_names:
            continue
        visited_names.add(name)
        is_loaded = name in sys.modules
        spec = getattr(sys.modules[name], "__spec__", None) if is_loaded else importlib.util.find_spec(name)
        if spec is None or not (spec.has_location or spec.submodule_search_locations):
            continue
        for location in map(Path, spec.submodule_search_locations or [str(spec.origin)]):
            if find_installed_version(name, location) is not None:
                if identity := identify_installed_package(name, location):
                    modules.digests[f"package {name}"] = identity
                continue
            for module_name, path in list_module_files(name, location):
                contents = read_module_file(path, module_name, cache)
                modules.digests[f"module {module_name}"] = digest = compute_digest(contents)
                if path.suffix == ".py":
                    modules.sources[module_name] = (str(path), contents)
                    pending_names += sorted(scan_source(contents)[0])
                else:
                    modules.extension_digests[str(path)] = digest
    return modules


class SourceLoader(importlib.abc.SourceLoader):
    def __init__(self, path: str, source: bytes) -> None:
        self.path = path
        self.source = source

    def get_filename(self, fullname: str | None = None) -> str:
        return self.path

    def get_data(self, path: str) -> bytes:
        return self.source if path == self.path else Path(path).read_bytes()

    def get_resource_reader(self, fullname: str) -> Any:
        file_loader: Any = importlib.machinery.SourceFileLoader(fullname, self.path)
        return file_loader.get_resource_reader(fullname)


class SourceFinder(importlib.abc.MetaPathFinder):
    """Imports modules from the source that came with a function."""

    def __init__(self) -> None:
        self.sources: dict[str, tuple[str, bytes]] = {}

    def find_spec(self, fullname: str, path: Any = None, target: Any = None) -> Any:
        if fullname in self.sources:
            loader = SourceLoader(*self.sources[fullname])
            return importlib.util.spec_from_file_location(fullname, loader.path, loader=loader)
        # The rest of this method uses the standard library, whose lazy imports enter it again.
        if fullname.partition(".")[0] in sys.stdlib_module_names:
            return None
        spec = importlib.machinery.PathFinder.find_spec(fullname, path) if path is None else None
        if any(name.startswith(fullname + ".") for name in self.sources):  # A package without __init__.py.
            spec = spec or importlib.machinery.PathFinder.find_spec(fullname, path)
            return spec or importlib.machinery.ModuleSpec(fullname, None, is_package=True)
        if spec and str(spec.origin).endswith(".py") and fullname not in RUNTIME_MODULE_NAMES:
            location = Path((spec.submodule_search_locations or [str(spec.origin)])[0])
            if not is_system_location(location) and find_installed_version(fullname, location) is None:
                raise ImportError(
                    f"{spec.origin} is not part of the run, because no import statement reaches it; add "
                    f"`import {fullname}` to the function"
                )
        return None


source_finder = SourceFinder()


def install_modules(modules: ModuleSet) -> None:
    """On a worker: makes imports give these modules. Raises ImportError if a compiled one was rebuilt."""
    for path, digest in modules.extension_digests.items():
        if Path(path).exists() and compute_digest(Path(path).read_bytes()) != digest:
            raise ImportError(f"{path} has changed since the run started")
    if source_finder not in sys.meta_path:
        sys.meta_path.insert(0, source_finder)
    source_finder.sources |= modules.sources
