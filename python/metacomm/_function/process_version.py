"""A worker's process serves one version of the user's modules and of their variables.

Its caches may hold what it has computed from those, and a module cannot be unloaded from compiled code.
"""

from .modules import compute_digest
from .unpacking import FunctionPackage

PROCESS_STATE_KEY = "process state"
VARIABLE_PREFIX = "variable "


def may_read_variable(package: FunctionPackage, key: str) -> bool:
    if not key.startswith(VARIABLE_PREFIX):
        return False
    owner_name, *names = key.removeprefix(VARIABLE_PREFIX).split(".")
    # A special or private attribute is not named as it is stored.
    names += [owner_name] if names[0].startswith("_") else []
    return package.used_names is None or any(name in package.used_names for name in names)


class ProcessVersion:
    def __init__(self) -> None:
        self.digests: dict[str, str] = {}

    def add_package(self, package: FunctionPackage) -> bool:
        """Returns False if it needs a new process. Functions that use different variables can share one."""
        digests = package.version_digests or {PROCESS_STATE_KEY: compute_digest(package.pickled_function)}
        for key, digest in self.digests.items():
            # The script may have deleted the variable, or have restored its module's own definition.
            if digests[key] != digest if key in digests else may_read_variable(package, key):
                return False
        self.digests |= digests
        return True
