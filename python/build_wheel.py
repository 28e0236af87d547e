"""Builds the wheel from an installation, with the standard library alone.

Usage: build_wheel.py PREFIX VERSION CLOUDPICKLE_DIRECTORY

The wheel has the package, the installation's programs and libraries, and the system libraries that they need
apart from the C and C++ runtimes. It is written to PREFIX/share/metacomm/python.
"""

import base64
import hashlib
import platform
import re
import subprocess
import sys
import zipfile
from collections.abc import Iterator
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parent
RUNTIME_DIRECTORY = "metacomm/_runtime"
RUNTIME_PATTERNS = ["bin/metacomm", "libexec/metacomm/*", "lib/libmetacomm.so", "lib/metacomm/*.so"]
HOST_LIBRARY_PATTERN = r"lib(c|m|dl|rt|pthread|gcc_s|stdc\+\+)\.so"
# The Debian packages whose files the wheel bundles.
BUNDLED_PACKAGES = [
    "python3-cloudpickle",
    "libssl3",
    "libzstd1",
    "liblzma5",
    "zlib1g",
    "libbrotli1",
    "libcpp-httplib*",
]
METADATA = """\
Metadata-Version: 2.1
Name: metacomm
Version: {version}
Summary: Durable ensembles across unlike clusters
Requires-Python: >=3.10
Provides-Extra: arrays
Requires-Dist: numpy; extra == "arrays"
Requires-Dist: xarray; extra == "arrays"
"""
WHEEL = "Wheel-Version: 1.0\nGenerator: metacomm\nRoot-Is-Purelib: false\nTag: {tag}\n"
ENTRY_POINTS = """\
[console_scripts]
metacomm = metacomm.__main__:run_command

[xarray.backends]
metacomm = metacomm.xarray_backend:MetacommBackend
"""


def find_system_libraries(programs: list[Path]) -> dict[str, Path]:
    listing = subprocess.run(["ldd", *programs], check=True, capture_output=True, text=True).stdout
    libraries = re.findall(r"^\t(\S+) => (/.+) \(", listing, re.MULTILINE)
    return {name: Path(path) for name, path in libraries if not re.match(HOST_LIBRARY_PATTERN, name)}


def list_files(prefix: Path, cloudpickle_directory: Path) -> Iterator[tuple[str, Path]]:
    """Yields each name in the wheel with its source."""
    for path in sorted((SOURCE_DIRECTORY / "metacomm").rglob("*")):
        if path.suffix in (".py", ".typed"):
            yield str(path.relative_to(SOURCE_DIRECTORY)), path
    for path in sorted(cloudpickle_directory.glob("*.py")):
        yield f"metacomm/_bundled/cloudpickle/{path.name}", path
    for package in BUNDLED_PACKAGES:
        for path in Path("/usr/share/doc").glob(f"{package}/copyright"):
            yield f"metacomm/_bundled/licenses/{path.parent.name}", path
    programs = [path for pattern in RUNTIME_PATTERNS for path in sorted(prefix.glob(pattern))]
    for path in programs:
        yield f"{RUNTIME_DIRECTORY}/{path.relative_to(prefix)}", path
    for name, path in find_system_libraries(programs).items():
        yield f"{RUNTIME_DIRECTORY}/lib/metacomm/system/{name}", path


def build_wheel(prefix: Path, version: str, cloudpickle_directory: Path) -> None:
    tag = f"py3-none-linux_{platform.machine()}"
    information_directory = f"metacomm-{version}.dist-info"
    files = {name: path.read_bytes() for name, path in list_files(prefix, cloudpickle_directory)}
    texts = {"METADATA": METADATA, "WHEEL": WHEEL, "entry_points.txt": ENTRY_POINTS}
    for name, text in texts.items():
        files[f"{information_directory}/{name}"] = text.format(version=version, tag=tag).encode()
    record_name = f"{information_directory}/RECORD"
    record_lines = [f"{record_name},,\n"]
    for name, contents in files.items():
        digest = base64.urlsafe_b64encode(hashlib.sha256(contents).digest()).decode().rstrip("=")
        record_lines.append(f"{name},sha256={digest},{len(contents)}\n")
    files[record_name] = "".join(record_lines).encode()

    directory = prefix / "share/metacomm/python"
    directory.mkdir(parents=True, exist_ok=True)
    for old_wheel in directory.glob("metacomm-*.whl"):
        old_wheel.unlink()
    with zipfile.ZipFile(directory / f"metacomm-{version}-{tag}.whl", "w") as wheel:
        for name, contents in files.items():
            entry = zipfile.ZipInfo(name)
            entry.external_attr = (0o100755 if name.startswith(RUNTIME_DIRECTORY) else 0o100644) << 16
            wheel.writestr(entry, contents)


if __name__ == "__main__":
    build_wheel(Path(sys.argv[1]), sys.argv[2], Path(sys.argv[3]))
