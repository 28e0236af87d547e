"""Checks the source layout against docs/architecture.md."""

import ast
import graphlib
import re

from harness import SOURCE_DIRECTORY


def get_documented_directories():
    text = (SOURCE_DIRECTORY / "docs/architecture.md").read_text()
    return re.findall(r"^\| `src/(\w+)/`", text, re.MULTILINE)


def test_every_source_directory_is_documented():
    directories = {path.name for path in (SOURCE_DIRECTORY / "src").iterdir() if path.is_dir()}
    assert directories == set(get_documented_directories())


def test_every_subdirectory_is_documented():
    text = (SOURCE_DIRECTORY / "docs/architecture.md").read_text()
    for directory, contents in re.findall(r"^\| `src/(\w+)/` (.*)", text, re.MULTILINE):
        paths = (SOURCE_DIRECTORY / "src" / directory).iterdir()
        names = {path.name for path in paths if path.is_dir() and path.name != "testdata"}
        assert names == set(re.findall(r"`(\w+)/`", contents)), directory


def test_links_between_documents_are_valid():
    broken_links = []
    for path in [*SOURCE_DIRECTORY.glob("*.md"), *(SOURCE_DIRECTORY / "docs").rglob("*.md")]:
        for name, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", path.read_text()):
            target = path.parent / name if name else path
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{path.name}: {name}#{anchor}")
    assert broken_links == []


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_directories_depend_only_on_earlier_ones():
    order = get_documented_directories()
    violations = []
    for index, directory in enumerate(order):
        for path in (SOURCE_DIRECTORY / "src" / directory).rglob("*"):
            if path.suffix in (".h", ".cc") and not path.stem.endswith(("_test", "_fuzz")):
                included = set(re.findall(r'^#include "(\w+)/', path.read_text(), re.MULTILINE))
                violations += [f"{path} includes {name}/" for name in included & set(order[index + 1 :])]
    assert violations == []


def test_subdirectories_of_the_launcher_have_no_cycle():
    sorter = graphlib.TopologicalSorter()
    for path in SOURCE_DIRECTORY.glob("src/launcher/*/*"):
        included = set(re.findall(r'^#include "launcher/(\w+)/', path.read_text(), re.MULTILINE))
        sorter.add(path.parent.name, *(included - {path.parent.name}))
    assert set(sorter.static_order()) == {path.name for path in SOURCE_DIRECTORY.glob("src/launcher/*/")}


def test_python_package_has_no_import_cycle():
    root, imports = SOURCE_DIRECTORY / "python/metacomm", {}
    for path in root.rglob("*.py"):
        imports[path] = set()
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.ImportFrom) and node.level > 0:
                for name in [node.module] if node.module else [alias.name for alias in node.names]:
                    target = path.parents[node.level - 1] / name.replace(".", "/")
                    imports[path].add(
                        target / "__init__.py" if target.is_dir() else target.with_suffix(".py")
                    )
    assert set().union(*imports.values()) <= imports.keys()
    graphlib.TopologicalSorter(imports).prepare()
