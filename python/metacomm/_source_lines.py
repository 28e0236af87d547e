"""The source lines that a worker prints with a warning or a traceback. They are no input of its units."""

import linecache
from typing import Any

# The observer ignores paths below /proc.
UNOBSERVED_ROOT = "/proc/self/root"


def exempt_source_lines() -> None:
    update_cache = linecache.updatecache

    def read_lines(filename: str, module_globals: Any = None) -> list[str]:
        if not (filename.startswith("/") and filename.endswith(".py")):
            return update_cache(filename, module_globals)
        lines = update_cache(UNOBSERVED_ROOT + filename, module_globals)
        # Without a time of modification, linecache.checkcache does not read the file's status.
        linecache.cache[filename] = sum(map(len, lines)), None, lines, filename
        return lines

    linecache.updatecache = read_lines
