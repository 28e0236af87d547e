"""Checks the source layout against docs/architecture.md."""

import re

from harness import SOURCE_DIRECTORY


def get_documented_directories():
    text = (SOURCE_DIRECTORY / "docs/architecture.md").read_text()
    return re.findall(r"^\| `src/(\w+)/`", text, re.MULTILINE)


def test_every_source_directory_is_documented():
    directories = {path.name for path in (SOURCE_DIRECTORY / "src").iterdir() if path.is_dir()}
    assert directories == set(get_documented_directories())


def test_directories_depend_only_on_earlier_ones():
    order = get_documented_directories()
    violations = []
    for index, directory in enumerate(order):
        for path in (SOURCE_DIRECTORY / "src" / directory).rglob("*"):
            if path.suffix in (".h", ".cc") and not path.stem.endswith(("_test", "_fuzz")):
                included = set(re.findall(r'^#include "(\w+)/', path.read_text(), re.MULTILINE))
                violations += [f"{path} includes {name}/" for name in included & set(order[index + 1 :])]
    assert violations == []
